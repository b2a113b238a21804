# A gateway's cached watermark outlived a rollback

**How it showed:** all coordinators and stores rebooted on a copy while a gateway kept running. A query with `indexed_through` of a new ingest gave a count of 5 instead of 25.

**Cause:** the gateway caches the greatest watermark, and skips the wait for a timestamp below it. Only a new history invalidated that. After a rollback the oracle can allocate below the lost timestamps, so a new commit counted as indexed.

**Fix:** the cached watermarks belong to one [timeline](../decisions/tokens.md). A request raises those of the timeline in which it began, and is repeated if that has changed. The floor of default queries is lowered to the start of the new timeline, as are the client's cached timestamps.

**Test:** `TestCachedWatermarkEndsWithItsTimeline`.
