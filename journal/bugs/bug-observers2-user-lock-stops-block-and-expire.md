# A lock in a program's own table stopped `block` and `expire`

**Found by** a model testing observers.

**Symptom.** A program died with a lock in its table `z`, whose primary was in an unavailable shard. Neither `block` nor `expire` returned in 40 s, and the blocked page kept its links. Without the lock, both returned during the same outage.

**Cause.** A table that sorts after `pg` shares the last page shard until that splits. An observer's progress started from the stable timestamp of the whole shard, which any lock holds back, and both commands wait for that progress.

**Fix.** A commit notifies only its own rows, so progress is now bounded only by the locks of the requested rows (`GetRangeStableTimestamp`). This is the rule by which a read above the stable timestamp picks the locks to wait for. A new lock's bound is now at least the confirmed timestamp, so that the progress does not decrease. The stable timestamp that `wait` and default queries use still covers the whole shard.

The first version compared only a lock's span, so one lock of tables `x` and `z` held back an observer of `y`. A model suspected that from the code, and `TestRangeStableTimestampIgnoresLockWithRowsOnBothSides` showed it. `Lock.HasRowInRange` now looks at the rows.

**Tests.** `TestBlockWaitsForNoLockInAnotherTable`, `TestProgressWaitsForLockInPageTable`, `TestRangeStableTimestampIgnoresOtherRowsAndNeverDecreases`. The script passes.

**Cost.** A progress request compares the span of each lock of the shard; it already visited them. It reads the row keys of a lock whose span crosses the end of the range.
