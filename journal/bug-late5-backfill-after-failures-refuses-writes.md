# After a period of failures, a backfill with `ErrIncomplete` refuses writes

**Status:** open, as `backfill-after-failures-refuses-writes`. No fix was attempted: it was found when no time was left to test one.

**Who found it:** a model testing [the fix for incomplete backfills](bug-blocks4-incomplete-backfill-refuses-writes.md), which covers only rows that never fail.

**How it showed:** a weak observer with `Backfill` and `ThrottlesWrites` needed 30 runs for each of 40,000 rows, and failed on them for the first 35 s. Once it worked again, writes got `ErrOverloaded`: 140 of 305, 88 of 251 and 56 of 274 in three runs. The refusals had not ended 25 to 35 s later. None was refused after 15 s of failures, without failures, or with one run for each row. No answer was wrong.

**Cause:** a failed row leaves its step, so the backfill adds further steps, up to nine times `--max-backlog` of blocked rows. An incomplete retry then unblocks each row without clearing it (`queue.release`). It is in no step, so `hasFullBacklog` counts it.

**The tester's lead, untried:** in `hasFullBacklog`, omit each row whose notifications all come from the backfill, whether or not it is in the latest step. Or retry blocked rows only while the runnable queue is short.

**Test:** `TestIncompleteRetriesOfFailedBackfillDoNotFillBacklog`, marked as expected to fail.
