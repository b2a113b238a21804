# A rolling restart fails requests if fsyncs are slow

**Who found it:** a model testing the documented limits.

**How it showed:** with fsyncs of 0.8 or 1 s on all nodes, requests got 503, such as `shard 4 has had no leader for 5 s`. None failed at 0.7 s.

**Cause:** from reading: a leadership transfer takes up to eight fsyncs, and the router fails a call after `timing.ShardUnavailableTimeout` without a leader, whatever the call's deadline is.

**Status:** open, as `rolling-restart-fails-with-slow-fsyncs`. No fix was tried. A call could keep waiting while the members report an election, but must still fail promptly on a shard without a quorum.

**Test:** `TestRollingRestartWithSlowDisksFailsNoRead` gets the same error in virtual time, and none before the restart.
