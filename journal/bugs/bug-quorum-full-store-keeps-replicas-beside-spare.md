# A full store kept its stalled replicas beside an empty spare

**Found** by a model testing quorums. Another program filled the only store of one host. Its replicas stopped appending and stayed, so one kill on the other host stopped half of the shards.

**Cause.** The [fix that keeps a full store's zone](bug-stress-full-store-puts-two-replicas-in-one-zone.md) assumed that a full disk refuses writes. A minority of full disks refuses none.

**Fix.** A shard gives up the domain of a store whose disk is exhausted: it has less space than a flush needs, or it has no space for deletions or no inodes while a leader reports one of its replicas as lagging. The rule covers all replicas of the store, since an idle one would stall at its next write. A store that is only `full` keeps its zone. The planner restores the diversity once the store has space.

**Cost.** Until then, two replicas share a domain, and the shard does not survive its loss. With a stalled third replica it did not either.

**Tests.** `TestShardLeavesZoneOfStoreThatCannotAppend`.
