# Large runs that waited for a slot stopped the small rows of their worker

**Found by** a model testing [the limit on large runs](bug-blocks4-worker-exceeds-memory-with-concurrent-batches.md), which added this bug.

**Symptom.** A worker with 1 GiB has three batches, one of them large. One large run waited 40 s for an external service, and two more large rows were written. A small row was then observed after 35 s. No answer was wrong.

**Cause.** A refused run kept its batch slot while it waited, although it held no data.

**Fix.** Up to 16 refused runs give up their batch slots, wait in order, and take one again before they are repeated. Their claims are renewed and they report no error, so the wait cannot quarantine a row. The limits on batches and large runs are unchanged. Further refused runs keep their batch slots until one of the 16 resumes. They can hold all slots, so a resuming run exchanges slots with one of them directly.

The small row is now observed after 0.1 s. The script of the memory bug peaked at 718 MiB of 768, and at 783 MiB of 1,024, in one run each.

**Still open:** `large-run-backlog-delays-small-rows`. Once more than 16 runs wait, they fill the batch slots again, and the worker asks for help as with any slow observer. The stores offer rows in order and do not know their sizes, so to reach a small row a worker has to set aside every large one before it. Two ways were weighed, and not built:

- Without a limit, one worker would claim the whole backlog and never look saturated, so standby workers would stay idle.
- Rows that are reported as waiting are offered again in one claim at a time for each shard. That limits their parallelism, delays other retries, and lets new large rows overtake them without a bound.

**Tests.** `TestSmallRowCommitsWhileLargeRunsWait` fails without the fix. So does `TestConcurrentLargeRunsHoldMemoryOfOne` at 768 MiB and 1 GiB, which it did not cover before; it also fails if those budgets have no limit on large runs. `TestLargeRunsAboveWaitingLimitCommit` deadlocks without the direct exchange, and marks the open part as expected to fail. Its first version relied on new claims to fill the slots, and passed without the exchange; it now forces that with a conflict.

**Cost.** Up to 16 more batches stay claimed by a worker, where no other can process them, before it asks for help.
