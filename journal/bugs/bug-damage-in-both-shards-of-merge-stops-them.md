# Damage in both shards of one merge, on two stores, stops those shards

**Status:** open.

**Who found it:** a model building the [quarantine](bug-storage-damage-in-two-shards-deadlocks-start.md). It was reproduced in a test cluster, and not on separate processes.

**How it shows:** all stores stop while the right shard is frozen for a merge. One then has a damaged file in the left shard and another in the right, and no peer has those files. The left shard has no leader, although it has two intact replicas. No file is deleted.

**Cause:** a quarantined frozen replica also quarantines its merge target, since the merge would delete that without a check. So two replicas of the left shard are stopped, and each needs the other to prove its copies.

**No fix was built.** We considered running the target, and delaying only its merge. That gives the left shard a quorum, which commits the merge. But then only the third store can apply it, and neither damaged store finds a quorum of complete copies. A fix must abort the merge, or [fetch a peer's replica before the deletion](bug-damaged-file-without-copy-stops-store.md).

**Test:** `TestStoresStartWithDamageInBothShardsOfMerge` is marked as expected to fail.
