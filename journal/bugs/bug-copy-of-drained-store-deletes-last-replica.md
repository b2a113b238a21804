# A copy of a drained store deleted the last replica of a shard

**Found by** a model that fixed [accepted losses on two stores](bug-followup-accepted-loss-on-two-stores-deletes-last-copy.md). Two stores were restored from copies that predate a move. The former owner was no voter any more, so it was not refused, and it destroyed its replica. The new owner's copy had none.

**Cause.** A store deleted a stale replica on the word of the shard map alone, which says who should have the rows, not who has them. A snapshot of the left half of a split dropped the right half's rows in the same way.

**Fix.** Until a store has caught up since its start, it destroys a stale replica only after each shard that now has those rows has committed an entry. A store with lost writes applies that rule to snapshots too. `recover-shards` then finds the replica. Unlike a wait for the whole plan of `recover-shards`, this depends on no unrelated store.

The first attempt made snapshots wait for the store's own shards too. `TestReplicaThatRanOnForgottenDiskRecoversAfterSnapshot` then hung, since the right shard's quorum needed the replica that the stale one overlapped. The second waited for them only before a destruction, and a model testing the runbook then found a shard without a leader after two of its stores were restored (`TestTwoCopiesReplaceStaleReplicasFromIntactPeer`). For those shards it is now enough that a peer has a replica, which the snapshot needs anyway.

**Tests.** `TestCopyOfDrainedStoreKeepsReplicaThatMovedToAnotherCopy`, `TestCopyKeepsSplitOffRowsThatMovedToAnotherCopy`.

**Cost.** A starting store with a stale replica is ready one heartbeat later, and not while a shard with those rows is unavailable.
