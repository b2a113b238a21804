# A rebuild of the coordinators that waited for an operator raised no alert

**Found by** a model testing the operator's tools, as a lead.

**Symptom.** A rebuild lacked `--rebuild-cluster-id`, so nothing committed. The coordinators were ready, and only `CutwaterViewsStale` became pending.

**Cause.** The waits of a rebuild reached only `status` and the log.

**Fix.** The leader adds them to `recovery_waiting_replicas`, which raises `CutwaterRestartWaitsForNode` with the remedy, and to the warnings of `/readyz`. It stays ready, since a script may start the stores that the rebuild needs only then.

**Test.** `TestMonitorNamesWaitOfRebuild`, which failed without the fix.

**Cost.** None.

**A second lead is no bug.** A store that is cut off raises the critical `CutwaterShardsLeaderless` while all shards serve. Its replicas hear from no leader, as the alert says. That term stays: the coordinators' count relies on the leaders' last reports, and so can miss a shard whose stores reach them but not each other.
