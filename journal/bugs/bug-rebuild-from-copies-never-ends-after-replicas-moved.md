# A rebuild from copies never ends after replicas have moved

**Who found it:** a model testing rebuilds of the coordinators from old copies.

**How it showed:** a shard's replica left a store after other stores had been copied. The rebuild used the copies and that store's current directory, and the later members were lost. It waited for the shard's leader forever, and `recover-shards` found nothing to do, also with `LOST_WRITES.accepted` on the copies. Release v0.4.0 has it too.

Twice, in random rebuilds with one copy, `recover-shards` created shards for other ranges and had not returned after 60 s. In virtual time this state gives the same wait, until the command's timeout, whose error named no remedy. The two runs themselves were not traced.

**Cause:** a store that has destroyed its replica answers with the membership that removed it, and the copies adopt that. Only the store's tombstone had this membership, so the plan of `recover-shards` counted the removed voter, and took the shard for intact.

The timeout came from fadfad4a, since which [no shard gets a term while one lacks a quorum](bug-lost-store-returning-during-rebuild-stops-shards.md). That commit did not cause the outage: in the same test, its parent returns success from `recover-shards`, and its rebuild does not end either.

**Wrong guess:** that a copy from before it joined a shard is enough. A peer sends that store a snapshot, and the rebuild ends, both with fadfad4a and with its parent.

**Fix:** the stores list their tombstones for `recover-shards`. It follows the removals from each shard's newest membership, as a replica does, and recovers the range if the last has no quorum (`internal/recovery/salvage/removals.go`). A removal with a quorum changes no plan. Tombstones on other stores than the members are ignored, since they may be of a discarded history.

If the removed voter's successor is a copy without the replica, the plan counts it until its loss is accepted, as the manual says. The command still times out before that, and its error now names this remedy.

**Cost:** two new protobuf fields, and a store's tombstones in each survey of `recover-shards` or of an accepted loss. Stores of v0.4.0 send none, so they must be upgraded first.

**Tests:** `TestShardRecoveryInRebuildDoesNotCountRemovedVoter`, `TestShardRecoveryInRebuildReplacesCopiesOfRemovedVoters` and `TestShardRecoveryThatTimesOutInRebuildNamesRemedy` fail without the fix. `TestListRemovalsWithoutQuorum` covers which tombstones count.
