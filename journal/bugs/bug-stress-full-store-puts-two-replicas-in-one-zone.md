# A full store put two replicas in one zone

**Found** by a model that filled four stores in the zones a, a, b and c.

**Cause.** Placement skipped the check of failure domains for a full disk.

**Fix.** The exception is removed. The assertion of it in `TestLowDiskNeitherCostsFailureDomainNorCausesEndlessMoves` is replaced by a test of the whole cluster.

**Cost.** A full zone is no longer relieved by the others, unless its store [cannot append](bug-quorum-full-store-keeps-replicas-beside-spare.md).

**Tests.** `TestShardKeepsZoneOfFullStore`.
