# A replica that was destroyed to make space for a snapshot could not vote

**Status:** open, as `replica-destroyed-for-snapshot-cannot-vote`.

**Who found it:** a model reviewing [a rejected fix](bug-late5-expire-stalls-while-store-is-down.md), which would have made it more common.

**How it showed:** s3 lagged beyond the log retention, and had 68 MiB free, 4 MiB above the floor for snapshots. s2 was killed. s3 destroyed a replica to make space for its snapshot, and s1 was then restarted. Although s3 was given space, 1 of 10 shards stayed unavailable until the script ended about a minute later (2 of 2 runs; none in one run with ample space). In the test the shard returns with s2, and has the last write.

**Cause:** `destroyCopyWithoutSpace` does not ask whether the other running replicas are a quorum. A destroyed replica votes only after a snapshot, and only a leader sends one.

**Weighed, not implemented:**

| Option | Why not |
|---|---|
| Destroy no replica that a quorum needs | The shard would commit nothing until an operator acts, also in the more common case that the leader stays and the snapshot arrives. |
| Keep the last log position of the destroyed replica, and vote with it | It changes the stored format and the rules of elections, and no time was left to test that. |

**Test:** `TestShardElectsLeaderAfterSnapshotWithoutSpaceWhileStoreIsDown`, marked as expected to fail. Its assertion holds if the destruction is disabled.
