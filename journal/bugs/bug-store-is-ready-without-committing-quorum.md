# A store stayed ready while both other stores were stalled

**Found by** a model testing the fixes of `status` and the alerts.

**Symptom.** The fsyncs of two of three stores hung, and ingest got 503. The third store, which led most shards, returned 200 at `/readyz`.

**Cause.** Followers acknowledge heartbeats without their disks, so the leaders kept their terms. Readiness ignored the age of their uncommitted entries.

**Fix.** A store is not ready while one of its leaders has had an uncommitted entry for 3 s. It learns of the stall from the first write to a shard that it leads, and the manual lists that condition.

No procedure can deadlock on this. Only `/readyz` and the metric `ready` read the check, so it delays no start, election or recovery. A restarted store already needed a committing quorum of each shard to become ready. The check ends with the first commit, or with the leader's term.

**Test.** `TestStoreIsNotReadyWhileItsLeaderCannotCommit`, which failed without the fix.

**Cost.** A store whose commits take over 3 s for any cause is not ready meanwhile.
