# recover-shards counts a voter without a replica

**Who found it:** a model testing the fixes of rebuilds from old copies.

**How it showed:** a finished rebuild had left [a voter without a replica](bug-voter-stays-without-replica-after-rebuild.md). Another voter was then lost. The shard stopped with one replica of three, but `recover-shards` found nothing to do.

**Cause:** the plan counted each voter that is not declared lost. The test passes with 403b4150, which followed tombstones at any time. Since 40ead4d7 the plan follows them only during a rebuild. That limit stays, because [the listing of available shards as lost](bug-recover-shards-lists-available-shards.md) could discard commits.

**Fix:** the plan does not count a voter whose tombstone covers its replica ID, if the membership in that tombstone has no quorum either. With a quorum there, the removal may be of the current history, and only newer than the other stores' answers.

**Limit:** the plan still counts such a voter if the discarded membership has a quorum of running stores. Stop that voter's store, and declare it lost. `TestShardRecoveryDoesNotCountVoterWhoseRemovalHasQuorum` checks that action, and is marked as expected to fail.

**Test:** `TestShardRecoveryAfterRebuildDoesNotCountVoterWithoutReplica` fails without the fix.

**Ended in v0.6.0,** in which [every recovery creates a new cluster](../decisions/recovery-as-new-cluster.md). `test/replication/recovery` has this trigger.
