# `status` said "no worker is running" while a worker of v0.4.0 was ready

**Found by** a model testing the fixes of status and upgrades.

**Symptom.** After `upgrade finalize`, only the log of the coordinators' leader named an old worker. `status`, the console and `upgrade status` omitted it.

**Cause.** [Such a worker](bug-finalize-accepts-worker-that-omits-digest.md) is removed from the assignments, from which all three list workers.

**Fix.** The leader keeps its last report, as for gateways. `status` counts it as "idle until upgraded", its JSON has `outdated_workers`, `upgrade status` lists it, and the console asks for the upgrade. `CutwaterNoWorker` still counts only workers that index.

**Tests.** `TestFinalizedClusterAssignsNoPagesToWorkerOfEarlierRelease` and `TestStatusCountsOutdatedWorkers`.

**Cost.** An old worker that has stopped stays listed for up to 12.5 s.
