# A restored disk recovered under the membership that it remembered

**Found by** a model testing storage. A store that was restored from a copy with one replica elected itself beside the real groups, and 54 to 125 confirmed pages were lost.

**Cause.** A recovering replica asked the voters of the membership on its own disk. A sole voter asked nobody.

**Fix.** Every round of a recovery first reads the membership from a `multiraft.MembershipSource`. That includes the later rounds of a replica that has not caught up, which would otherwise lower its bounds under the old membership. For stores the source is a registry in the coordinators' state.

| Option | Verdict |
|---|---|
| Read the shard map | Not enough. It follows heartbeats, so a quorum can form under a membership that it lacks (`-DUSE_BEFORE_REGISTRATION` in `model_membership.pml`). It also has gaps while a split is reported. |
| Register each change before it is proposed | The change may never commit, so a recovery would have to cover two memberships. |
| Also wait for learners, which may have been promoted | After a plain power loss a learner can have the longest log, and cannot campaign. |
| Every replica registers while it applies | Raft does not campaign with a change unapplied, so the only possible winner could be blocked. |
| **Leaders and candidates register before they use a membership** | Chosen. |

The registry is keyed by rows, and keeps the rest of a descriptor that is replaced in part. So it also tells a replica that its shard was merged away or recovered, and that replica never recovers.

The fix caused a deadlock, which the simulation found in one of 300 seeds. The bounds included the log of a learner whose reply arrived in time, and with the read of the registry it always did. After a power loss that log can be the longest, and then no voter ever campaigned. The bounds now take their position only from voters and the last winner.

Two tests then failed now and then: a new cluster served while one replica still waited for its next tick to ask its peers again. A recovering replica now returns a peer's first query at once. Both then passed 400 runs, unchanged.

Reading the rules showed one more hole. With five voters, replies could predate the loss of a leader that had since committed with a forgotten acknowledgement. A round now starts again when a voter is lost.

**Tests.** `TestRolledBackSoleVoterDoesNotElectItself`, `TestLeaderCommitsNothingUnderUnregisteredMembership`, `TestShardRegistryKeepsRowsThatNewerDescriptorLacks`, `TestLossOfOneOfFiveVotersDiscardsEarlierReplies`, `TestLogOfLearnerIsNoBound`, `TestReplicaQueriesPeerThatHasJustStarted`; `model_membership.pml`.

**Cost.** A recovery, each change of a membership and a replica's first leadership in a process each need one write by the coordinators, which a store's shards share. A shard's writes wait during a change of its membership until that write is done. The coordinators keep a second index of the descriptors in memory.

Rebuilt coordinators have an empty registry, which was [another bug](bug-rebuild-accepts-restored-store.md).
