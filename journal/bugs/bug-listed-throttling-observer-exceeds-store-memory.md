# An observer that throttles writes and notifies itself exceeds a store's memory

**Who found it:** a model testing observers.

**How it showed:** an observer with `ThrottlesWrites` that notified 50 rows in each run took a store with `--memory=512MiB` past 1 GiB.

**Cause:** its own writes are exempt from its backlog limit, and its queue never spilled.

**Fix:** once a full backlog has admitted an exempt write, the queue spills from twice its share of memory down to that share. It is then still full, and rejects other writers. The store peaked at 194 MiB.

**Test:** `TestThrottlingQueueIsSpilledOnceItsOwnWritesExceedItsMemoryLimit`.

**Cost:** the observer's writes wait during a spill.

**Rejected:** refusing other writers while any row is spilled. A spilled row that always fails would stop them for good.
