# `recover-shards` dropped an observer whose table had no copy left

**Found by** a model testing the operator's tools.

**Symptom.** Commits after the recovery notified nobody. After a worker restart `Wait` succeeded with 0 of 100 rows observed.

**Cause.** A new shard took its observers from the surviving replicas, and only the table's shards had them. A survivor that had missed a registration also adopted a finished backfill, and one that had missed a removal kept the observer.

**Fix.** [Registrations now have timestamps, and reach every shard](bug-merge-runs-backfill-twice.md), which also has the costs. A salvaged shard applies the join of all survivors, and starts each backfill that it has missed.

**Tests.** `TestSalvageKeepsObserverWhoseTableHasNoReplicaLeft`, `TestSalvageAppliesRegistrationsThatSurvivorMissed`.
