# A voter that is lost between a removal and a promotion ends the quorum

**Who found it:** simulation seed 246. A model testing moves reached the same state on real processes in 1 of 6 runs.

**How it showed:** a move removed a source that was just returning, and another voter's disk was wiped 95 ms later, before the promotion had committed. The shard stayed without a leader, although the source had returned. The remaining voter had every commit.

**Cause:** a replacement was two changes of one voter each. With the removal first, the shard had two voters and needed both. With the promotion first, it had [four and needed the newest disk](bug-replica-failed-replacement-loses-quorum.md).

**Failed attempts:** three fixes chose the order by the state of the source: [whether the quorum needs it](bug-move-waits-to-remove-returned-source.md), [whether it answers](bug-history2-returned-store-removed-before-promotion.md), and [a confirmation before its removal](bug-last2-pending-removal-ends-quorum.md). Each narrowed the window, since a source can return at any time. All three are deleted, with the request's `is_from_dead`.

**Fix:** joint consensus, for shards and coordinators. One entry makes the learner an incoming voter and the source an outgoing one, and a quorum is then a majority of each set. A second entry drops the source.

- `proto/pb/quorum.go` has every rule for quorums. A check of whether some voters may have committed alone takes a majority of either set.
- Any leader proposes the second entry, also after the move was abandoned. An outgoing leader first transfers its leadership. Raft's automatic exit was rejected: its entry has no membership, and does not wait for the registration of the joint one.
- A joint shard neither splits nor merges, and one whose split is pending does not become joint. So nothing refuses the exit.

**Tests:** `TestShardSurvivesLossOfVoterAtPromotionIfSourceReturns`, whose case with a silent source failed before, and `test/replication/joint_test.go`. `TestQuorumsAgreeWithRaft` compares the rules with those of the library. The simulation no longer excuses any seed.

**Cost:** a member has two more fields, and the log a new type of entry. A replacement has as many entries as before, and one round trip less. An outgoing leader whose successor refuses the offer transfers to it anyway after 2 s.

With the joint sequence, the Spin model found [an older bug](bug-removed-coordinator-wins-with-forgotten-vote.md).
