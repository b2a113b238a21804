# The change feed failed between two commits of a repair

**Found by** a model testing [the feed's report of corrected sizes](bug-views-feed-fails-after-repair.md), which caused it. No release has it.

**Symptom.** `watch` exited with HTTP 500 while `verify --repair` rebuilt lost clusters.

**Cause.** A repair can commit a cluster's size before its members, and the feed took a size without a member for an error.

**Fix.** The feed omits that event. The commit that corrects the members or the size reports the cluster.

**Test.** `TestChangesReportRepairedClusterOnceItHasMember`.
