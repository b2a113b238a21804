# A 304 restored an arbitrary earlier capture

**Found** by a model that tried the faults that other crawl tools have reported in public. Pages returned to old links, or lost all to the answer to a HEAD.

**Cause.** One original was kept for each key, by the hash of its record. A validator does not determine the body, and the method was unknown.

**Fix.** All candidates of such a key are kept. The latest complete 200 or 203 up to the revisit's date wins, unless its request voids it or its `ETag` differs. The pass that finds originals now pairs requests too.

**Test.** `TestNotModifiedConfirmsLatestCompleteAnswerToGET`.

**Cost.** `TMPDIR` holds every capture with a referenced validator, and the request headers of a pipe.
