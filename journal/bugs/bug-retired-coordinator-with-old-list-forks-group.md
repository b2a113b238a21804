# A restored coordinator formed a second group with a retired one

**Found by** a model reviewing [the fix for restored coordinators](bug-replica-rollback-forks-coordinators.md). Two of three coordinators had moved to new addresses. The third was restored with its old list, at which a retired member and an empty node answered. It excused the absent voter, and voted.

**Cause.** Only the nodes of the list were asked for the membership. They hold what they would hold if the group had never moved, so a third party must tell.

**Fix.** Each store keeps the version of the coordinators' membership in `BARRIERS`. It learns it from any member's answer to a heartbeat, and from the leader's call if it is silent. While it finds no leader, it sends its heartbeats to every coordinator of its list, and each records the version.

- If no leader is confirmed and a voter is at none of the addresses, a recovering coordinator waits until the stores that have not reported are a quorum of no shard. A store that follows the real group never reports, so silence is safe.
- It does not recover while a store is more than one version ahead. One is allowed, since the members that are left need not know that the last change was committed.
- If all old voters answer, they elect a leader. That exits when a store shows it a later version, which precedes its first timestamp if that store answers first.

| Option | Verdict |
|---|---|
| Call the stores | A store serves only after a leader has admitted it, so both would wait for ever after a power failure. |
| Wait for the stores in every recovery | The coordinators would not become ready before the stores after a plain reboot. |
| Check only in the leader | The second group could first change its members, and so raise its own version. |

**Tests.** `TestCoordinatorWithOldAddressListFormsNoQuorumWithRetiredMember`, `TestOldCoordinatorsWaitForStoresThatKnowOfTheirMove`, `TestLeaderTellsSilentStoreOfItsMove`, `TestLeaderOfFormerMembershipExits`, and for plain use `TestCoordinatorIsReplacedAfterPowerLossOnceStoresReport`. The first still failed in 7 of 20 runs while only a leader told the stores, since its store has the old list.

**Cost.** If a coordinator is replaced while a peer has rebooted and the group has no leader, that peer also waits for the stores, unless it has `--declare-lost`.

Stores that were down during the move knew nothing of it, which [was fixed later](bug-coordinators-that-moved-unseen-fork-group.md).
