# `recover-shards` after an accepted loss deleted the unreported half of a split

**Found by** a model testing the runbook's procedures. Three stores stopped after only the left half of a split had been reported, and were restored from older copies. The recovery omitted the right half, whose rows every copy had, and no shard ever covered them again.

**Cause.** The newest descriptor of those rows was the unsplit one, so they seemed to have a quorum. But the left half's recovery deleted the unsplit replica, and made the others stale.

**Fix.** A rolled-back store's replica counts only if no descriptor is newer for any of its rows. And whatever the quorum, the rows of a replica that the recovery deletes get a new shard, unless a newer one has them. The [check before a stale replica's deletion](bug-copy-of-drained-store-deletes-last-replica.md) now fails on a gap in the shard map too.

**Test.** `TestPlanPiecesKeepsUnreportedHalfOfSplit`. **Cost:** none.
