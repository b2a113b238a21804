# Writers outrun the spill of notifications

**Who found it:** a model testing observers.

**How it showed:** eight writers of an observed column, without a worker, took a store with `--memory=512MiB` past 1 GiB.

**Cause:** a spill runs in the background, and nothing slowed the writers.

**Fix:** a write waits while a queue that it notifies exceeds its share of memory and the shard is spilling. A spill needs no worker, so the wait ends. The store peaked at 368 MiB.

**Test:** `TestWritesWaitForSpillOfQueueAboveItsMemoryLimit`.

**Cost:** such writers are slowed to the rate of the spill.
