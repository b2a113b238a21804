# A full follower counted a silent member as a copy

**Found** by a model reading the journal. In virtual time, a follower deleted its replica while the silent store's disk was empty, so only the leader had the rows.

**Cause.** `isHeldByOtherQuorum` counted a member that did not respond, unless it was declared lost.

**Fix.** Only a member that responds with the snapshot's position counts.

**Cost.** If one store is down, and another lags and has no space for two copies, the shard waits until the first returns or space is added.

**Tests.** `TestFullFollowerKeepsReplicaWhileOtherFollowerIsSilent`. The two tests in `destroyed_replica_test.go` asserted the deletion while a store is down. They now stop that store after the deletion, and keep their other assertions. `receiveLargeRunList` gives its peers a response.
