# `drain` put two replicas of every shard in one zone

**Found by** a model testing the fixes of the coordinators. v0.4.0 has it too.

**Symptom.** The other store of the drained one's zone was low on space. `drain` exited with 0, and the documented restart of another zone then stopped the cluster.

**Cause.** Placement chose the best failure domain among the stores with space, and the check before a drain ignored domains.

**Fix.** While a live store could keep the shard's domains, `drain` is refused unless such a store has space. If it fills later, the replica stays until it has. The rebuild of a dead store's replica may still share a domain, since three copies in two zones are safer than two.

**Test.** `TestDrainKeepsZoneThatHasAnotherStore`.

**Cost.** Such a drain waits for space.
