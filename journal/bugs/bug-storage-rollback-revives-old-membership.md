# One rolled-back store revived a former membership

**Found by** a model testing storage. The restored store and a member that had been removed while it was down elected a leader, served a stale read and lost a commit.

**Cause.** The store excused the third member of its old membership as lost, although only that disk had known the next one.

**Fix and cost.** As for [the sole voter](bug-storage-rollback-to-single-voter.md). The shard is now unavailable until a quorum of its current members runs.

**Test.** `TestRolledBackStoreRevivesNoFormerMembership`.
