# A script's fetch of JSON deleted a page if it was stored as a revisit

**Found** by a model that tried the faults that other crawl tools have reported in public.

**Cause.** The resolved record was parsed without its request.

**Fix.** The kind of the request is stored with the revisit, and applies to the resolved record.

**Test.** `TestRequestOfScriptInvalidatesResolvedRevisit`.

**Cost.** One more table lookup for each revisit.
