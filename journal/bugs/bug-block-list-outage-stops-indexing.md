# An outage of the block list's shard stopped all indexing

**Found by** a model reviewing [the fence of block lists](bug-views-unblock-loses-pages.md), which caused it.

**Symptom.** While that shard was unavailable, no page was indexed, even in an index that never had a block.

**Cause.** Every run read the list's version and locked its fence in that one shard. A worker could not simply keep its list, because it cannot tell an outage from being cut off alone.

**Fix.** The fencing transaction also writes three rows of the page table, at its fixed shard boundaries. It deletes a cell for each superseded version there, and sets a cell whose timestamp is that of the last fence. A worker that finds the list's shard unavailable reads one of these rows. If it read its cached list after that fence, and in the same history, the list has not been fenced. It locks the version's cell in that row, so a later fence conflicts. No clock is involved, and absent cells mean no fence, so an upgrade writes nothing. Workers refresh the list every second, so an idle one has it too.

| Rejected option | Drawback |
|---|---|
| Replicas beside the other tables | `block` would need shards that it does not need now. It already needs all of the page table. |
| A fence in each shard's replicated state | It needs a new field in checkpoints, backups, merges and recovery. |
| Replicas of the whole list | A change would read and compare up to 10,000 blocks in each. A worker that starts during the outage needs the metadata anyway, which is normally in the same shard. |

**Tests.** `TestIndexWithoutBlocksDoesNotNeedTheirShard`, `TestIdleWorkerAppliesBlocksWithoutTheirShard`, `TestOutdatedCachedListCannotCommitDuringOutage`.

**Cost.** Three more rows in each fence, and one read a second from each worker. The first runs of an outage wait the 5 s after which a shard counts as unavailable. Until the cluster splits it, that shard also has the domain totals, which most page changes write and so still wait for.
