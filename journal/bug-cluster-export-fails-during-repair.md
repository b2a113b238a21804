# An export of clusters fails between two commits of a repair

**Open.** It was a lead from [the same failure of the feed](bug-blocks-feed-fails-during-size-repair.md). A model reproduced it in a test of `ScanClusters`.

**Symptom.** While a repair rebuilds 4,096 lost clusters, a scan fails with `has size 1 but no member row`.

**Cause.** A repair commits sizes before members, in transactions of 4,096 rows. At a snapshot between them, a cluster has no canonical URL.

**Fix.** None was tried; the error now names the remedy. The feed can omit such a cluster because a later event reports it, but an export would silently lack it, also on a damaged index that nobody repairs. A fix must commit each size together with a member.

**Test.** `TestScanClustersSucceedsBetweenCommitsOfRepair`, expected to fail.
