# A backfill refused writes with bulk priority

**Who found it:** a model testing backfills.

**How it showed:** during a backfill without failures, 25 of 26 calls of `SetIfNewer` with bulk priority got `ErrOverloaded`.

**Cause:** the window of bulk writes counted the backfill's 512 to 1,024 queued rows, and is smaller than that.

**Fix:** `MeasureBacklog` omits them.

**Test:** `TestBackfilledRowsAreNoBacklogForBulkWrites` in `internal/store/notification`.

**Cost:** a bulk load and a backfill now share the workers.
