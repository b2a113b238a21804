# Large runs that waited for a slot stopped the small rows of their worker

**Found by** a model testing [the limit on large runs](bug-blocks4-worker-exceeds-memory-with-concurrent-batches.md), which added this bug.

**Symptom.** A worker with 1 GiB has three batches, one of them large. One large run waited 40 s for an external service, and two more large rows were written. A small row was then observed after 35 s. No answer was wrong.

**Cause.** A refused run kept its batch slot while it waited, although it held no data.

**Fix.** Up to 16 refused runs give up their batch slots, wait in order, and take one again before they are repeated. Their claims are renewed and they report no error, so the wait cannot quarantine a row. The limits on batches and large runs are unchanged. Further refused runs keep their batch slots until one of the 16 resumes. They can hold all slots, so a resuming run exchanges slots with one of them directly.

The small row is now observed after 0.1 s. The script of the memory bug peaked at 718 MiB of 768, and at 783 MiB of 1,024, in one run each.

**The remainder,** `large-run-backlog-delays-small-rows`: once more than 16 runs waited, they filled the batch slots again. The stores offer rows in order and do not know their sizes, so to reach a small row a worker has to set aside every large one before it.

**Second fix.** Every waiting run releases its batch slot, and the exchange of slots is gone. The limit had two other purposes, and each now has a rule of its own: above 16 waiting runs a worker reports itself as saturated, and after a minute a run returns its rows to the stores, where any worker can claim them. Returning them immediately was rejected, since a worker would then repeat the first 24 MiB of each large run without a pause.

**Tests.** `TestSmallRowCommitsWhileLargeRunsWait`, with 24 large rows, `TestLargeRunsAreClaimedAgainAfterSlotWaitTimeout` and `TestConcurrentLargeRunsHoldMemoryOfOne`.

**Cost.** Large rows can stay claimed by one worker for a minute while another is idle. A backlog of more than a minute repeats the start of its runs once a minute, and loses their order.
