# No ingest commits while the leading coordinator's link is delayed

**Who found it:** a model testing the fixes of slow links.

**How it showed:** with a round trip of 0.55 to 1.2 s to the leading coordinator, every ingest got 503.

**Cause:** a store allocated the timestamp of a conditional write under the request's wait of 1 s, and each retry started again. A timestamp takes two round trips.

**Fix:** the allocation has 6 s. The coordinator keeps its leadership.

**Test:** `TestConditionalWritePassesDelayedLinkBetweenStoreAndCoordinator`.

**Cost:** while the coordinators have no leader, a write holds its cell for up to 6 s instead of 1 s.
