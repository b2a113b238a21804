# The activation of a cluster version hid a lost split from a rebuild

**Found by** `TestRebuildDoesNotEndWithUnsplitLeader`, when cluster version 8 was introduced.

**Symptom.** A store came back on a copy from before a split, and the coordinators were rebuilt. The rebuild ended with the unsplit shard, without the commits after the split.

**Cause.** The first shard began at version 7 in every cluster, and activated the later version by a log entry that increments its epoch. The copy preceded that entry, and proposed it again during the rebuild. Its epoch then equalled that of the split, so the survey saw no newer descriptor. The same holds for any shard that is copied during `upgrade finalize`.

**Fix.** A leader activates a version only after it has allocated a timestamp, which a rebuild refuses. The first shard of a new cluster begins at the cluster's version, so no gated fix is inactive in its first second.

**Tests.** `TestVersionActivationDoesNotHideLostSplit`, `TestFirstShardBeginsAtClusterVersion`.
