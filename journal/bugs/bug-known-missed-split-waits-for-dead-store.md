# A store that missed a split waited for a dead peer

**Found by** a model testing the documented limits. Two of three stores ran, both with a proof, and the new shard stayed unavailable.

**Cause.** A replica that a snapshot created always had to recover, since it might have run on a disk that was since rolled back.

**Fix.** At a start without a proof, a store allocates a shard ID and keeps it in the restart record. Every greater ID was allocated later, so the catalog knows each replica of such a shard that has run here. If it has neither a replica nor a tombstone, the new replica takes part at once. A store with a new identity needs no such ID. That also spares most replicas that a move creates.

The greatest ID in the shard map would not do: a split may not have been reported yet.

**Tests.** `TestStoreThatMissedSplitServesWhileLeaderIsDown`. `TestReplicaThatRanOnForgottenDiskRecoversAfterSnapshot` checks that a restored store still waits.

**Cost.** A start without a proof takes one more write by the coordinators, and skips a shard ID.

**Limit.** A rebooted store still waits, and so does its new replica of a shard that is older than the reboot. That wait protects commits.
