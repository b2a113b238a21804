# A store on an old copy exited if the shard map lacked a merge

**Who found it:** `TestSimulation`, in the scenario `schema_upgrade` with seed 1.

**How it showed:** a rolled-back store exited with "shard 14 has committed entries that no other replica holds". Its peers were intact.

**Cause:** the store takes the shards of its lost commits from the shard map, which lists a merged shard until a heartbeat reports the merge. `findCommitOnPeers` accepted only a replica with the same shard ID, and the merge had removed those.

The failure replays at commit 6eae0790; later commits have another schedule. In a replay with additional logging, both peers held all rows of shard 14 in shard 4 at epoch 8, while the shard map listed both shards at epoch 6. With only the fix added, that commit passes the seed.

**Fix:** a peer also holds the commit if each row of the shard is in one of its replicas with another ID and a greater epoch. A shard loses its first row only by a merge or by `recover-shards --accept-data-loss`. A replica applies a merge only with the frozen right replica, which has applied every write of its shard.

Two weaker rules were rejected without a trial. A peer's tombstone or missing replica shows no data. A replica with only the first row shows nothing about rows that a later split has moved.

**Cost:** no additional request, and no change of format or protocol. The store still exits if the shard map lacks the merge and no single peer has all rows, as after a merge, a split and snapshots of different halves. That case was not reproduced.

**Tests:** `TestRolledBackStoreFindsCommitInUnreportedMerge` failed in 10 of 10 runs without the fix, with and without a later split. `TestPeerContainsCommitOnlyInItsLogOrInLaterShardsWithAllRows` lists the replicas that are no evidence.
