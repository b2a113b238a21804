# A lock in a program's own table stops `block` and `expire`

**Open**, as `user-lock-stops-block-and-expire`. **Found by** a model testing observers.

**Symptom.** A program died with a lock in its table `z`, whose primary was in an unavailable shard. Neither `block` nor `expire` returned in 40 s, and the blocked page kept its links. Without the lock, both returned during the same outage.

**Cause.** A table that sorts after `pg` shares the last page shard until that splits. `Queues.GetProgress` starts from the stable timestamp of the whole shard, which any lock holds back, and `waitUntilAttempted` and `waitUntilDeleted` wait for that watermark.

**Fix to try.** Bound an observer's progress only by the locks in the requested rows. It was not attempted: the watermark's safety rests on that bound, and no time was left to test a change under faults.

**Test.** `TestBlockWaitsForNoLockInAnotherTable`, expected to fail.
