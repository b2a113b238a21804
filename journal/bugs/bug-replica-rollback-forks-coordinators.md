# Two restored coordinators of five ran a second oracle

**Found by** a model testing replication. Two clients got about 1,000 identical timestamps, and a later split reused a shard's ID and deleted its rows.

**Cause.** As for [stores](bug-storage-rollback-to-single-voter.md), the two recovered under their old membership of three, and excused the third as lost. `applySplit` overwrote any shard with the new ID.

**Fix.** A recovering coordinator asks every address of its list for the committed membership, and takes the newest. A majority is not enough, since it can consist of two old copies and one node that missed the resize. The answer of a leader that a quorum has just confirmed is enough, so a replacement can join while another member is down.

A follower could acknowledge entries under a membership that it did not know to be committed, and would then report the previous one. So a leader appends nothing after a change until it has applied it.

A coordinator can also be restored together with its old address list. It then took the members at other addresses for lost. It now excuses no member while a peer lists an address that its own list lacks.

The coordinators allocate no ID that a store has reported, and a leader proposes no split with an ID that its store has held. A store that is to apply such a split exits before it writes anything, and it refuses such a snapshot.

**Tests.** `TestRolledBackCoordinatorsReviveNoFormerMembership`, `TestCoordinatorWithOldAddressListExcusesNoMember`, `TestEntryAfterMembershipChangeCarriesItsCommitIndex`, `TestCoordinatorsAllocateNoReportedShardID`, `TestSplitReplacesNoShardWithTheSameID`; `model_membership.pml` with `-DWITHOUT_REGISTRY`.

**Cost.** While the group has no leader, a coordinator without a proof waits for every listed address, even one that is no member yet. While a group shrinks, it also waits until its peers have the shorter list.

If every address of a restored list answers with a retired member or an empty node, only [the stores can tell](bug-retired-coordinator-with-old-list-forks-group.md).
