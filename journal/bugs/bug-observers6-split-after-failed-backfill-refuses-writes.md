# After a split or a merge, the failed rows of a backfill refused writes

**Who found it:** a model testing observers. [The previous fix](bug-late5-backfill-after-failures-refuses-writes.md) had admitted the case of a merge.

**How it showed:** an observer with `Backfill` and `ThrottlesWrites` failed on 9,625 existing rows with keys of 1,000 bytes, under `--memory 768MiB`. After two splits of an empty range, 95 of 97 writes to another row got `ErrOverloaded`. No answer was wrong.

**Cause:** `IsFull` has five limits, and only two ignored the rows of a backfill. For the weight and the two limits on blocked rows, the backfill only stopped short of the limit as it was then. But the limit on the weight falls with each further queue of the store, and a merge adds up the rows of two queues.

**Fix:** one invariant for all five: `IsFull` is that of the queue without the rows that still have the notification of a backfill. Only their notifications beyond the second count, which come from writes and are coalesced. The backfill's own admission bounds those rows, as before.

Such a row is now recognized by `BackfillTimestamp`. A merge or a concurrent registration can lower the registration timestamp that served before, and a new leader then took the rows for written ones. That trigger was found by reading the code, and the property test shows it.

Spilling the excess was not built: a queue that throttles writes has no spills, and a refused write frees none of these rows either.

**Tests:** `TestBackfilledRowsDoNotAffectWriteAdmission` applies seeded steps, writes, runs, changes of the limit, new leaders and merges. After each it compares `IsFull` with that of a queue without the backfill's rows. `TestLongKeysOfFailedBackfillDoNotRefuseWrites` covers the limit on key bytes. Undoing any one of the four changes fails one of them.

**Cost:** written rows get their queue's whole share of memory beside the rows of a backfill. Those take up to half of the share that the queue had when they were added, and a step; twice that if each has a second notification. So with a failing backfill, notifications can exceed their eighth of `--memory`, by a bounded amount.
