# An outage of the block list's shard during a fence stops indexing

**Open**, as `interrupted-fence-stops-indexing`. **Found by** a model testing observers.

**Symptom.** The store of the block list failed while the fence of a `block` was uncommitted. A page in a healthy shard was still pending after 45 s, although the worker had read the latest list.

**Cause.** The fence's primary is in the list's shard, so its locks on all three replicas last for the outage. `lockCachedBlockList` reads the cell `fence`, which every fence sets, and so waits even for a fence of older versions.

**Fix to try.** Read a cell that only a fence of the cached version writes. It was not attempted: that cell is now deleted, so its absence proves nothing, and a mistake would let a run commit with an outdated list.

**Test.** `TestUndecidedFenceOfOlderListDoesNotStopIndexing`, expected to fail.
