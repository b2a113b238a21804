# Garbage of large values stayed after the oracle's clock stepped back

**Found by** a model reading [the fix for garbage of large values](bug-storage-garbage-of-large-values-stays.md), and reproduced in a test of one store.

**Symptom.** While only the counter of the timestamps advanced, a deleted value of 1.25 MiB was still stored after four retention periods, in a shard with small writes.

**Cause.** A small change causes a flush and a new estimate at intervals of at least 10 s, measured in timestamps. Those almost stand still until the clock has caught up. Only an idle shard was exempt.

**Fix.** A shard is also exempt if its safe point is within a second of its last write, in timestamps. If a retention period spans more than that, ten of them pass the interval anyway. The flush still waits until the safe point has passed the previous one.

**Test.** `TestDeletedLargeValueIsCollectedWhileClockIsBehindTimestamps`. The timestamps of `TestSafePointCausesCheckpointOnlyIfFlushesAreRare` differed only in the counter, which now means such a clock, so its cases count in half seconds.

**Cost.** While the clock is behind, or with a retention below a second, a partition is sampled after every flush that changes it.
