# A rolling restart still fails an ingest if fsyncs take 1 s

**Who found it:** a model testing replication, with the unchanged script of [the first fix](bug-listed-rolling-restart-fails-with-slow-fsyncs.md).

**How it showed:** in 2 of 3 runs, one ingest got 503, `no answer within 20s`. It repeated in 1 of 3 further runs.

**Cause:** the ingest's timeout could at most double, and its extension of 14 s allowed for one change of the leader. In a build without that limit, ingests during a restart mostly took 10 to 15 s, and one took 22.9 s. The stopping store had then reached `timing.ShutdownTransferTimeout`, and a read took 16 s. That fits an interrupted transfer and a second election, though the Raft messages were not traced.

**Fix:** the router allows for two elections, still up to 20 s. An ingest's timeout may triple, to 30 s, which is the limit that the manual gives for a rolling restart. A longer transfer timeout was not tried: it would delay shutdowns beyond the launcher's timeout.

**Tests:** `TestWriteTimeoutIsExtendedUpToThreeTimes` and a stricter `TestSlowElectionExtendsWriteTimeout` failed without the fix. The unchanged script passed 8 of 8 runs. A copy that logs latencies and continues for 15 s after the last restart passed 12 of 12; its slowest ingest took 20.9 s.

**Cost:** on slow disks, a shard that loses its quorum during an election is reported after up to 25 s. With slow disks or delayed coordinators, an ingest fails after up to 30 s instead of 20 s. Fsyncs of several seconds can still exceed that.
