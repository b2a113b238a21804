# Stores recover from the registry

## The problem

A store without a restart proof asked its peers for its bounds, and so [waited for one that was down](../bugs/bug-rebooted-node-waits-for-missing-peer.md). Four mechanisms shortened that wait: the restart record with incarnations, recovery from the last winner with a term registry, an exemption for new shards, and bounds that outlived a discarded log. Each left cases. The last lost its bounds with a reboot, which `TestShardElectsLeaderAfterSnapshotWithoutSpaceWhileStoreIsDown` showed once it included one. By the code, so did a kill between the deletion of the bounds and their rewrite. Either stopped the shard until the third store returned, and lost nothing.

## The rule

Since [every commit is registered](register-every-commit.md), a shard's record has both bounds: the granted term and the last committed position. A store reads them at every start, and all four mechanisms are deleted.

A record is used alone only if it is *complete*.

| Event | Record |
|---|---|
| Upgrade | Incomplete until a leader registers a position. A candidacy is not enough (mutant `COMPLETE_AFTER_CANDIDACY`). The mark is a field of the coordinators' command, so the replay of older entries sets none. |
| Split, `recover-shards` | Complete from the allocation of the ID, except during a rebuild |
| Merge | The left record continues. No replica recovers under the right shard's final membership. |
| Rebuild | Complete when the rebuild ends. A leader below a surveyed voter's term is refused: the former group may have granted that term to a candidate that still runs. |
| Accepted loss | Cleared and incomplete. A leader that reads such a record registers its commit again. |

## Options

| Option | Verdict |
|---|---|
| No recovery, since the registry refuses a candidate without the commits | Rejected. A replica would vote before it has caught up (mutant `IGNORE_REGISTERED_BOUNDS`). |
| Keep the stores' restart record only as evidence of lost writes | Not built. Without incarnations it cannot tell an old copy from a directory that ran elsewhere. |
| One number for the first complete shard ID | Not built. It cannot describe a cleared record. |

## What failed

Incarnations had hidden a gap. A copy with an *earlier* replica of a shard passed the check of the registered holders, which skipped every shard in the catalog. `TestAcceptedLossOfLayoutChangeIsRecovered` failed in 20 of 60 runs until the check compared replica IDs.

The first version let each replica recover by itself. An independent test, before it was merged, showed that two stores with `LOST_WRITES` then committed in a shard that had been idle since their copies. Neither the copies nor the current directories had all commits afterwards. Now no replica of such a store recovers until each commit that the store has lost is found on a peer (`TestCurrentDirectoriesHaveAllCommitsAfterStartOnOldCopies`).

With that wait, only the first such store exits, and the others wait for it. If the loss was accepted on that one alone, it cleared the records before the others had seen its response, and a lost merge was never recovered. An acceptance now waits for every store that is still looking for a commit (`TestLostMergeIsRecoveredIfLossIsAcceptedOnOneStoreAtATime`).

The plan of `recover-shards` took an old shard for current if the shard map had missed its successor, although no replica could recover under it. The plan now includes the registered descriptors (`TestAcceptedLossRecoversRangeOfUnreportedSplit`).

## Cost

- A store learns of lost writes only if it is a registered holder. Of three stores on old copies, one may have no `LOST_WRITES`. It waits, and follows once the others accept the loss.
- The first start after the upgrade waits for stores that are down. With real processes and directories of e3957db, two of three stores waited and named the third. After one start of all three, two served without the other.
- The registry is trusted. If it is silently rolled back, a holder of the commit is rolled back too, and the other holder is down, that commit is lost unless a store's heartbeat exposes the coordinators. Four or six coordinators exclude the first condition for one member.
