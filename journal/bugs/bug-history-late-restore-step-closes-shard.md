# A late request closed restored shards again

**Found by** a model checking histories under network faults.

**How it showed.** A link healed after `restore` had exited with 0, and delivered the first step again. `verify` then got 503.

**Cause.** Any shard that was not restoring accepted the step CLOSED. A review of every step found two more cases: a late CLOSED after a refused restore closed a live cluster, and a late ABORTED opened a shard during the next attempt. Two concurrent beginnings could also leave the shards with different timestamps, of which the history took an arbitrary one.

**Fix.** CLOSED and ABORTED have timestamps. A shard keeps that of its last abort, refuses an older CLOSED, ignores an abort below its CLOSED, and finishes each backup once. The history starts at the greatest import timestamp. Late imports, receipts and the other steps already had no effect. Steps in a log of 997f42e have no timestamp, and are applied as before.

**Test.** `TestLateStepsDoNotCloseARestoredShard`, `TestLateStepsOfARefusedRestoreHaveNoEffect`, `TestConcurrentBeginsLeaveARestoreThatCanFinish`.

**Cost.** A field in the state of a shard. One backup cannot be restored twice into one cluster.
