# A split on a store without disk space deadlocks the store

**Who found it:** a model testing storage.

**How it showed:** a store with 12 MiB free applied a split. Its replicas moved to other stores, but it deleted none and stopped its heartbeats.

**Cause:** a split or a merge flushed the memtable while it held the store's lifecycle lock. The flush waited for space, and destroying a replica, which frees space, needs that lock. So did the heartbeat goroutine.

**Fix:** `changeRange` flushes the preceding entries before it takes the lock, in a wait that ends when the replica stops. The checkpoint has the position before the split, or a restart would skip the split.

**Tests:** `TestRangeChangeWithoutDiskSpaceLetsReplicasBeDestroyed` and `TestFlushBeforeSplitPrecedesItsEntry`.

**Cost:** one more write of the catalog for each split and merge.
