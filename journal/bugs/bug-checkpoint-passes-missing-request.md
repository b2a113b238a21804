# A checkpoint passed a response whose request came later

**Found** by a model that tested the fixes of crawl input. A periodic load skipped a response as `request_missing`, and did not read it again when a new file brought its request.

**Cause.** The checkpoint counted that skip as final.

**Fix.** It records no progress from such a record on.

**Test.** `TestCheckpointRetriesResponseWhoseRequestArrivesInLaterFile`.

**Cost.** Each run sends that file again, for as long as the request is missing.
