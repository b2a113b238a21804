# A voter that is lost between a removal and a promotion ends the quorum

**Who found it:** simulation seed 246.

**How it showed:** a move removed a source that was just returning, and another voter's disk was wiped 95 ms later, before the promotion had committed. The shard stayed without a leader, although the source had returned. The remaining voter had every commit.

**Cause:** between the two entries the shard has two voters, and needs both.

**Fix:** none if the source is silent at its removal; the bug is **open**. Promoting first has [the opposite window](bug-replica-failed-replacement-loses-quorum.md). Raft's joint consensus would close both, and was not built: the recovery of replicas, the registries of memberships and commits, and `recover-shards` all assume one set of voters.

**Test:** `TestShardSurvivesLossOfVoterAtPromotionIfSourceReturns`, whose case with a silent source is expected to fail. So is a simulation seed that ends in exactly this state, for at most one seed plus one in 200. Such a seed gets no check of its history, and the mark cannot tell this cause from another with the same result.

**Cost:** none.

A model testing moves reached the same state on real processes in 1 of 6 runs after [the confirmation was added](bug-last2-pending-removal-ends-quorum.md), with a source that had returned on a slow link, and in none of 21 before. That run was not traced. The source itself may have answered the confirmation.
