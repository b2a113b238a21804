# `status` and the console showed no problem while shards had one replica

**Found by** a model testing the operator's tools.

**Symptom.** After `recover-shards`, each shard had 1 of 3 replicas. `status` showed all shards as available and one live store, and the console said Healthy. It also said so while links were cut.

**Cause.** Both inferred a missing replica from a store that is not `live`, and a lost store leaves the list with its last replica. Only the metric compared the voters with `--replicas`.

**Fix.** The cluster's status has that flag's value. The metric, a `degraded` row of `status`, the field `under_replicated` of a shard and the console share one comparison. The console also lists faulty links.

**Tests.** `TestStatusCountsShardsThatLackVoters`, which failed without the fix, `TestConsoleNamesShardsThatLackVoters` and `TestConsoleNamesCutLink`.

**Cost.** One new protobuf field. A leader of v0.4.0 omits it, and no shard is then marked.
