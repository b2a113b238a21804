# A shard stayed unavailable, and `recover-shards` said that it had a quorum

**Found by** a model reading the code, and shown by a model testing the operator's tools.

**Cause.** The leader committed the removal of a dead voter, reported it, and was lost before its followers learned of the commit. They kept the membership of four, of which two were gone. The coordinators had that of three, which has a quorum.

**Fix.** A leaderless replica already gets the coordinators' descriptor with each heartbeat. If that has a newer membership whose entry is in its log, the replica commits that entry. If the coordinators lack it too, `recover-shards` sees that there is no quorum. A shard that is stuck in this way recovers after the upgrade, by the same step.

**Test.** `TestSurvivorsLearnOfRemovalFromCoordinators`.

**Cost.** None.
