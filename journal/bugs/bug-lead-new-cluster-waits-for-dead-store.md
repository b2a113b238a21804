# A new cluster waited for a store that died before its first shard

**Found** by a model following up a lead from the code.

**Cause.** The first shard had no record in the commit registry, so its replicas asked all their peers, as after an upgrade.

**Fix.** From cluster version 8, placing the first shard creates a complete, empty record, as a split does.

**Tests.** `TestNewClusterServesIfStoreDiesBeforeFirstShardIsPlaced`.
