# After a period of failures, a backfill with `ErrIncomplete` refused writes

**Who found it:** a model testing [the fix for incomplete backfills](bug-blocks4-incomplete-backfill-refuses-writes.md), which covers only rows that never fail.

**How it showed:** a weak observer with `Backfill` and `ThrottlesWrites` needed 30 runs for each of 40,000 rows, and failed on them for the first 35 s. Once it worked again, writes got `ErrOverloaded`: 140 of 305, 88 of 251 and 56 of 274 in three runs. No answer was wrong.

**Cause:** a failed row leaves its step, so the backfill adds further steps, up to nine times `--max-backlog` of blocked rows. The backlog limit ignored only blocked rows and the latest step, and both are soft state. An incomplete retry unblocks a row without clearing it, and a new leader knows neither, so the rows then counted.

**Fix:** the limit ignores each row that still has the notification of the backfill, which any leader can tell from its timestamp. Those rows count toward the half of the queue's memory at which a backfill adds no step. Retrying blocked rows only while the queue is short was not built: it does not cover a new leader.

That alone left written rows queued behind all those rows: in a test of the queue, writes at a third of the worker's capacity still filled the backlog. So with `ThrottlesWrites` only two steps of a backfill's rows are ready or claimed at once, and the others take turns.

**Tests:** `TestIncompleteRetriesOfFailedBackfillDoNotFillBacklog`, `TestWrittenRowsDoNotWaitForAllRetriesOfFailedBackfill`, `TestRestoredClaimKeepsDeferredRows`, `TestNewLeaderCountsOnlyWrittenRowsAsBacklog` and `TestIncompleteRetriesOfFailedBackfillStayWithinMemoryLimit`. The original load had 0 of 236 writes refused, at a backlog of 23,331.

**Cost:** one lookup of the registration for each notification in the leader. After such a period, workers hold at most 2,048 of a shard's backfilled rows at once. The limits on a queue's memory and on its blocked rows still counted them, until [a later fix](bug-observers6-split-after-failed-backfill-refuses-writes.md).
