# Old copies still recovered from each other if a third voter had no replica

**Found by** a model testing [the previous fix](bug-followup-stores-on-old-copies-recover-from-each-other.md). Two stores served 0 of 10 pages, under the same `index_id`.

**Cause.** The copy of a store that became a voter later has no replica. Its reply lacked the mark of lost writes, and counted as that of an intact peer.

**Fix.** That reply has the mark too. Ignoring every reply without a replica was rejected: an intact peer gives one until it applies a split.

**Test.** `TestCopyWithoutReplicaIsNoIntactPeer`.

**Cost.** None.
