# A rolling restart fails requests if fsyncs are slow

**Who found it:** a model testing the documented limits.

**How it showed:** with fsyncs of 0.8 or 1 s on all nodes, requests got 503, such as `shard 4 has had no leader for 5 s`. None failed at 0.7 s.

**Cause:** from reading: a leadership transfer takes up to eight fsyncs, and the router fails a call after `timing.ShardUnavailableTimeout` without a leader, whatever the call's deadline is.

**Fix:** a store's refusal now has the delay that slow disks add to an election, if its replica is a candidate or leads. The estimate is eight of its last fsyncs and three of its last registrations. The router extends its timeout by that, up to 20 s. A shard without a quorum has no candidate, and still fails after 5 s.

With only that change, the test passed, but the script failed in 3 of 3 runs on the 10 s of an ingest. So the timeouts of ingests and of progress polls get the extension too.

**Tests:** `TestRollingRestartWithSlowDisksFailsNoRead` failed without the fix. `TestSlowElectionExtendsWriteTimeout` checks the extension, its end, and the failure without a quorum.

**Cost:** on slow disks, a shard that loses its quorum during an election is reported later. An ingest waited for at most 20 s, which [was too short](bug-raft-rolling-restart-still-fails-with-slow-fsyncs.md).
