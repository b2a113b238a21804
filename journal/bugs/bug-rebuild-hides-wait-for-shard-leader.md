# A rebuild that waited for `recover-shards` was reported only in the log

**Found by** a model testing the fixes of `status` and the alerts.

**Symptom.** The coordinators and two of three stores had lost their disks. After `declare-lost`, the `waiting` row of `status`, the warning of `/readyz` and `CutwaterRestartWaitsForNode` disappeared, although the rebuild still needed the operator.

**Cause.** Only the survey published its waits. The next step, which waits for a leader of each shard, only logged.

**Fix.** After 5 s, that step publishes a wait with the log's remedy. The stores' own waits are listed beside it, and the survey still counts as complete, which `recover-shards` needs.

**Test.** `TestRebuildReportsWaitForShardLeader`, which failed without the fix.

**Cost.** None.
