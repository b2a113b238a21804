# A lagging store is ready, and `maintenance` counts it

**Who found it:** a model testing the guards of operations.

**How it showed:** a store that resumed from a pause with a backlog returned 200 for `/readyz`. `maintenance` approved another zone, whose stop halted ingest. By the code, a coordinator did the same.

**Cause:** catching up was checked only once after a start. A follower cannot measure its lag, since a Raft heartbeat commits only what it has acknowledged.

**Fix:** each leader lists the voters that lack an entry which it committed 3 s ago. Stores send the list in heartbeats, and each learns its own count from the response. Coordinators read their leader's list when they poll it. `pb.ReplicaHealth` gives the answer to `status`, `maintenance` and the metrics.

**Test:** `TestMaintenanceCountsOnlyReplicasThatCanCommit`, `TestMaintenanceDoesNotCountLaggingCoordinator`.

**Cost:** a store that falls 3 s behind under load is not ready meanwhile. A new leader reports no lag in its first second, and leaders of v0.4.0 report none.
