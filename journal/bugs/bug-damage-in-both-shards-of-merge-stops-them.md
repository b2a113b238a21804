# Damage in both shards of one merge, on two stores, stops those shards

**Who found it:** a model building the [quarantine](bug-storage-damage-in-two-shards-deadlocks-start.md). It was reproduced in a test cluster, and not on separate processes.

**How it shows:** all stores stop while the right shard is frozen for a merge. One then has a damaged file in the left shard and another in the right, and no peer has those files. The left shard has no leader, although it has two intact replicas. No file is deleted.

**Cause:** a quarantined frozen replica also quarantines its merge target, since the merge would delete that without a check. So two replicas of the left shard are stopped, and each needs the other to prove its copies.

**Fix:** a starting store that cannot prove a quorum of copies fetches the checkpoint and files of one peer, and swaps them in with one catalog edit. It keeps its log, so it loses no entry that it has acknowledged. The checkpoint must not be older than its own, and must have the same rows, or those of a merge. The edit then also removes the frozen replica.

**Rejected:** running the target, and delaying only its merge. That gives the left shard a quorum, which commits the merge. But then only the third store can apply it, and neither damaged store finds a quorum of complete copies.

**Limits:** a peer that has split the shard, or has an unfinished import, is not used. The deletion after a proof by a quorum covers those. A store that finds the damage while it runs still exits if that proof fails.

**Tests:** `TestStoresStartWithDamageInBothShardsOfMerge`, before and after the leader has merged. Both cases fail without the fix. `TestDamagedReplicaIsReplacedFromOnePeer` and `TestDamagedReplicaIsNotReplacedByOlderOne`.
