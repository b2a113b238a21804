# A coordinator whose stderr is blocked stops the cluster

**Who found it:** a model testing the contracts between nodes.

**How it showed:** a coordinator whose stderr was a full pipe won an election. Every ingest got 503 until the pipe was read.

**Cause:** nodes log on the apply goroutine and under locks, and the write blocked. The event loop went on sending heartbeats.

**Fix:** all four roles log through a queue of 1 MiB, which drops and counts what does not fit. Any other cause that blocks an apply now [ends the leadership](bug-contracts-coordinator-disk-hang.md).

**Test:** `TestCoordinatorServesWhileItsLogIsBlocked`, `TestLogQueueDropsAndCountsRecordsWhileOutputBlocks`.

**Cost:** a blocked stderr loses records. A process that is killed or panics can lose those still queued. A node that stops waits up to 3 s for its queue.
