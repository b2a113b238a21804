# A replica without imported files skips a pending split

Both bugs were found by tests in virtual time, before any release had them.

## Symptoms

1. A follower lacked imported files, which its peers had merged. The shard split, and the leader was lost. The follower could neither apply its log up to the split, nor restart from a checkpoint that had the split pending. The right shard never got a quorum.
2. The first fix (3f1fe318) let it skip the split. With the third replica behind in the log, the leader and that follower then committed a write and a split, and only the leader kept the right shard. Its loss lost the write.

## Cause

A pending split assumes that the majority which has it in its log can build the right shard. A follower acknowledges an import's entry without its files, so that majority need not be the one that holds them.

## Fix

In a shard that has had an import, a replica that skips a pending split fetches the right shard too, and one catalog edit installs both. That covers restarts from a peer and snapshots.

The test of the snapshot also showed that a checkpoint waited for the fetch of the files, and held a flush slot meanwhile. The fetch now releases the apply mutex.

## Tests

`TestReplicaWithoutImportedFilesCompletesQuorumAfterSplit` and `TestReplicaWithoutImportedFilesKeepsEntriesOfPendingSplit`.

## Limit

The same assumption was in [the deletion of a replica for its snapshot](bug-full-follower-deletes-second-copy.md).
