# The backlog of the ranking views has no preallocated space (open)

**Found by** a model testing [the reservation for a backlog](bug-disk-restart-releases-backlog-space.md).

**Symptom.** The first stage had indexed 2,500 pages, and the worker stopped before the ranking views were current. `BALLAST` shrank 10 s later. Another program then filled the disks, and the ranking views and `wait` stalled until space was freed, in three of five runs. Nothing is lost.

**Cause.** The reservation follows `Queues.AddThrottlingRows`, which counts only the rows of observers with `ThrottlesWrites`. The ranking views do not throttle writes, so their rows count as no backlog.

**Fix to try.** Report at least 1 byte while any observer has unblocked rows, which keeps the reservation of the first stage. Or report the rows of all observers in `DiskStatus.BacklogBytes`, and keep the throttling ones alone for admission. Spilled queues need a row count too. An observer without a worker would then hold the reservation indefinitely, within its limit of a fifth of the free space. No fix was attempted.

**Test.** `TestBacklogOfNonThrottlingObserverIsProcessedAfterFillOfDisk`, marked as expected to fail.
