# An export of clusters failed between two commits of a repair

**Found by** a model, as a lead from [the same failure of the feed](bug-blocks-feed-fails-during-size-repair.md), and reproduced in a test of `ScanClusters`.

**Symptom.** While a repair rebuilt 4,096 lost clusters, a scan failed with `has size 1 but no member row`.

**Cause.** A repair committed sizes before members within a partition of its rows, and in any order across partitions. At a snapshot in between, a cluster had no canonical URL. Deleting a cluster's last extra member before its size did the same.

**Fix.** A repair adds all missing members, then corrects all sizes, and then deletes the extra members. The later two kinds wait in temporary files, so its memory stays bounded. The feed reports a cluster whose size is still zero without a canonical URL, as it does any removed one.

Committing each size with a member was rejected: the two are in different partitions, and a partition by content hash has no bound for a giant cluster. Omitting such a cluster from the export would hide damage that nobody repairs, which still fails the export.

**Tests.** `TestScanClustersSucceedsBetweenCommitsOfRepair`, `TestEveryCommitOfRepairLeavesEachSizeWithMember`.

**Cost.** Up to two more temporary files and two more partly filled transactions in a round.
