# `drain` counted a store with a full disk as a target

**Who found it:** a model testing the operator's commands.

**How it showed:** with four stores, one of them full, `drain` of another was accepted, which cannot be undone. No replica moved.

**Cause:** `RetireStore` counted live stores, while placement also needs space for each replica.

**Fix:** before the first acceptance, each replica of the store is assigned to the other live store with the most spare space that lacks its shard. If one does not fit, the drain is refused. Counting only stores with space was rejected: it refuses the replacement of full stores by a larger one, although those that have a shard need no space for it.

**Test:** `TestDrainNeedsStoreWithSpaceForEachReplica` failed without the fix.

**Cost:** none. A disk that fills after the acceptance still makes the drain wait, and `status` shows that disk.
