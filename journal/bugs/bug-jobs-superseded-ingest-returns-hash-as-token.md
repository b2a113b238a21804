# A superseded ingest after an initial load returned a hash as its token

**Found by** a model testing the fixes of the initial load.

**Symptom.** `commit_timestamp` preceded the index, and a read at it got 410.

**Cause.** The check of superseded pages was a new path, which lacked the correction that unchanged pages had just got.

**Fix.** It uses `getReadableTimestamp` too.

**Tests.** `TestSupersededIngestAfterInitialLoadReturnsAReadableToken`.
