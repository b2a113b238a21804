# Locks with an unavailable primary stopped the large transactions of other tables

**Found by** a model testing [the bound on stalled locks](bug-memory-budget-omits-old-locks.md).

**Symptom.** A program died three times during a prewrite of 17 MiB whose primary's shard was unavailable. A store with 512 MiB then admitted no transaction of 64 KiB in other tables.

**Cause.** Such locks stay for the whole outage, and counted against every transaction. The bound assumed that a stalled transaction ends with its prewrite timeout.

**Fix.** The check of an old lock records whether its primary's shard was unavailable. Those locks count only against transactions whose primary is in such a shard. These could not commit anyway, and are the ones that would add more of them. An allowance for each table was rejected, since it would still stop the available shards of the same table.

**Test.** `TestOrphanedLocksDelayOnlyTransactionsOfUnavailableShards`.

**Cost.** During an outage a store can hold these locks in addition to its bound. Each unavailable shard adds what it is admitted before the first failed check, which takes 5 s.
