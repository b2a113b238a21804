# A follower without headroom kept deleted data

**Who found it:** a model testing the admission controller.

**How it showed:** the other stores had deleted and collected the data, and the full follower still lagged two minutes later. Its shards tolerated no other failure.

**Cause:** the deletions followed entries that did not fit. The leader's log still had those, so it never sent a snapshot.

**Fix:** a follower that has dropped the same committed entries for 30 s asks for a snapshot, in a response to a heartbeat. It deletes its replica only if the snapshot then fits, and [a quorum has its data](bug-full-follower-deletes-second-copy.md). An earlier release ignores the request.

**What failed:** the follower declined the snapshot that it had asked for, since the header showed that the log had its entries. A requested snapshot now omits that position.

**Test:** `TestFollowerWithoutHeadroomCatchesUpAfterDeletions`.

**Cost:** until it fits, the leader opens a snapshot every 30 s for each such shard.
