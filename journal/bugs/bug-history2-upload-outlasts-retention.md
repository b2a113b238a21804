# A page whose upload outlasts the retention is never committed

**Who found it:** a model checking recorded histories.

**How it showed:** with a retention of 5 s and a gateway link of 8 Mbit/s, a page of 11 MiB was uploaded again and again.

**Cause:** each request's start timestamp had been collected when the request arrived.

**Fix:** [a slow call pins its timestamp](bug-history2-set-if-newer-commits-twice-after-retention.md).

**Test:** `TestConditionalWriteWhoseUploadOutlastsTheRetentionCommits`.

**Cost:** none.
