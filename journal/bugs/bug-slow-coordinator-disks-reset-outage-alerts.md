# With very slow disks, the outage alerts reset and the stores were called suspect

**Found by** a model testing the fixes of `status` and the alerts.

**Symptom.** Each fsync of both following coordinators took 20 s, and every ingest failed. `CutwaterShardsLeaderless` and `CutwaterNodeStalled` reset after each fsync, and the healthy stores were often `suspect`. Two slow stores reset the first alert too.

**Cause.** A stall was the age of the pending write, which restarts at 0. And a heartbeat that arrived in the first 3 s of a commit of the timestamp limit waited for all of it.

**Fix.** After an overdue write of the Raft log or of the barriers, a node stays stalled until a write is on time, or none has begun for 3 s. A heartbeat waits at most 0.8 s for the limit, and then gets the last committed one. `max_over_time` in the rules was rejected: `status`, `/readyz` and `maintenance` would keep the gaps.

The dead-store timeout still counts only one pending write, so a slow disk starts no rebuild that it did not start before.

**Test.** `TestOutageOfSlowDisksIsReportedWithoutGaps`, whose two cases failed without the fix.

**Cost.** An idle node is reported as stalled for up to 3 s after its disk recovers. A node whose every fsync takes over 3 s is never ready under load.
