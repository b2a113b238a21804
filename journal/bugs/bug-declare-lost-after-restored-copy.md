# `declare-lost` lost commits if another store ran on a copy of its latest run

**Found by** a model reading the documented limits. Two stores committed an entry. One was declared lost, and the other rebooted on a copy from before the entry. The shard then served the earlier value.

**Cause.** Such a copy looks like the disk after a power failure, and only the lost store knew better.

**Fix.** The coordinators [record each commit that only a quorum holds](../decisions/commit-registry.md). The restored store finds that it acknowledged an entry that it lacks, and exits until the lost store returns or the loss is accepted. A sole replica on such a copy is now refused too.

**Tests.** `TestRebootedStoreOnCopyOfItsLastRunExcusesNoLostStore`, `TestSoleReplicaWithLostWritesServesOnlyInNewHistory`. The linked file has the cost.

**Open for coordinators,** in the narrower form that [the other bug's file](bug-snapshot-with-memory-loses-commits.md) describes.
