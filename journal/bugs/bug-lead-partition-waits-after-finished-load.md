# Partitions keep waiting after the load has finished

**Who found it:** a model following leads from the code.

**How it showed:** partition 1 was killed just after the shards opened. The index served, and partition 2 never returned.

**Cause:** the others detected the end only by the deletion of the records, a later step.

**Fix:** a waiting partition checks whether all shards have opened. It and a repeated partition 1 delete the records.

**Test:** `TestWaitingPartitionReturnsIfTheFirstWasInterruptedAfterOpeningTheShards`.

**Cost:** none.
