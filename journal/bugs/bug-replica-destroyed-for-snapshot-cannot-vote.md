# A replica that was destroyed to make space for a snapshot could not vote

**Who found it:** a model reviewing [a rejected fix](bug-late5-expire-stalls-while-store-is-down.md), which would have made it more common.

**How it showed:** s3 lagged beyond the log retention, and had 68 MiB free, 4 MiB above the floor for snapshots. s2 was killed. s3 destroyed a replica to make space for its snapshot, and s1 was then restarted. Although s3 was given space, 1 of 10 shards stayed unavailable until the script ended about a minute later (2 of 2 runs; none in one run with ample space). In the test the shard returns with s2, and has the last write.

**Cause:** the removal of the log also deleted the replica's bounds from the restart record. After its snapshot it so had to recover like a replica on an old disk, which needs a leader or every other voter. The first diagnosis, that only a leader sends a snapshot, was wrong: `seedAbsentVoter` sends one without a leader.

**Fix:** `DiscardLog` raises the bounds to the term and the last position of the log, and keeps them. They apply only if the snapshot reaches that position. The replica is then in the state that installing the snapshot over the old copy would give, except that it refuses every vote in its old term. A replica without bounds, or one that was destroyed because its disk was rolled back, recovers as before.

**Cost:** a slot of the restart record stays until a reboot if the snapshot never arrives. No format changes. After a reboot the replica waits for the missing peer, like any other.

**Weighed, not implemented:**

| Option | Why not |
|---|---|
| Destroy no replica that a quorum needs | The shard would commit nothing until an operator acts, also in the more common case that the leader stays and the snapshot arrives. |
| Store the last log position in the data directory | It changes the stored format, and an old copy of the directory would have an old position. |

**Tests:** `TestShardElectsLeaderAfterSnapshotWithoutSpaceWhileStoreIsDown`, `TestBoundsOfDiscardedLogCoverItsPromises`. The script on real processes was not run again.
