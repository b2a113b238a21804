# A voter stays without a replica after a rebuild from copies

**Status:** open. No fix was attempted. Release v0.4.0 has it too.

**Who found it:** a model testing rebuilds of the coordinators from old copies.

**How it showed:** two stores were copied. A replica then moved from the third store to a fourth, which was lost. After a rebuild from both copies and the third store's current directory, that store was never ready. With one other store stopped, 3 to 12 shards were unavailable. It repeated in 5 of 5 runs.

**Cause:** the copies continue with their own membership, in which the third store is a voter. Its tombstone covers that replica ID, so it ignores appends and refuses snapshots. The balancer repairs only the voters of dead or draining stores.

The copies also reuse the replica IDs of the discarded history. A move to a store whose tombstone covers the new ID therefore stalls until its timeout of 10 minutes.

**Workaround:** restart that store with an empty directory. In one run on real processes it was then ready, and each shard tolerated a stopped store.

**Fix to try:** a store answers an append for a removed replica ID with its tombstone. The leader removes that member, and raises `NextReplicaId` above the tombstone's ID, so that the balancer can add the store again.

**Test:** `TestRebuildFromCopiesRestoresReplicaOfRemovedVoter` is marked as expected to fail.

**Ended in v0.6.0,** in which [every recovery creates a new cluster](../decisions/recovery-as-new-cluster.md). `test/replication/recovery` has this trigger.
