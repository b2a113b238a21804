# A replacement that failed during its rebuild ended the quorum

**Found by** a model testing replication. `store-3` was replaced by an empty namesake, which lost its disk within 100 ms of its first learner. Up to 9 of 10 shards stayed unavailable, although the other two stores never failed. Wiping one coordinator twice did the same.

**Cause.** A move promoted its learner before it removed the lost voter. In between, the group had four voters and needed three, the newest disk among them.

**Fix.** Once the learner has caught up, a lost or dead voter is removed first, and the promotion follows in the same call. The two survivors suffice at every step. The planner names the dead voter also when it continues with an existing learner; `TestPlanForOneShard` had expected the old plan. A voter that is live or only suspect is still removed last, since it may be needed.

The first attempt removed a lost voter first only if Raft no longer counted it as active. That takes a second, and the namesake's small shards were rebuilt sooner, so the reproduction still failed. The test had passed because its balancer started late; it now waits for the balancer.

[Joint consensus](bug-voter-lost-between-removal-and-promotion.md) has since replaced both orders.

**Test.** `TestShardSurvivesLossOfReplacementAtItsPromotion`, and `TestCoordinatorCanBeWipedOnceLastReplacementIsReady` for the coordinators.

**Cost.** A dead store that returns between the two entries has lost its vote. A shard that grows from one voter to two still needs both.
