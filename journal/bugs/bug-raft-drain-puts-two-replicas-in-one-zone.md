# `drain` put two replicas of every shard in one zone

**Found by** a model testing the fixes of the coordinators. v0.4.0 has it too.

**Symptom.** The other store of the drained one's zone was low on space. `drain` exited with 0, and the documented restart of another zone then stopped the cluster.

**Cause.** Placement chose the best failure domain among the stores with space, and the check before a drain ignored domains.

**Fix.** While a live or briefly silent store could keep the shard's domains, `drain` is refused unless such a store is live and has space. At first only live stores counted, so a pause of 6 s let the drain pass (`placement-drain-during-pause-loses-zone`).

**What failed.** Placement also made an accepted drain wait for space in its zone. A model testing that showed two worse bugs, so it is undone:

- `placement-waiting-drain-stops-disk-relief`: a shard with a draining voter gets no other move, so full disks in other zones stopped all ingest.
- `gating-concurrent-drains-share-new-zone`: one of two drains waited without end.

**Still open.** `accepted-drain-loses-zone`: if the zone's target fills, pauses or is taken by another drain after the check, the replica goes to another zone. Placement separates the replicas once that store has space. A complete fix must let relief and layouts treat a waiting drain's store as live.

**Tests.** `TestDrainKeepsZoneThatHasAnotherStore`, whose second case is expected to fail, `TestDrainIsRefusedWhileOtherStoreOfZoneIsSilent` and `TestDrainDoesNotWaitForSpaceInItsZone`.

**Cost.** Such a drain is refused until the store runs and has space.

**Related.** `placement-drain-of-stopped-store-waits` read the manual as promising an immediate rebuild after the drain of a stopped store. That was never the design, which has `declare-lost` for it; the sentence is now unambiguous.
