# A spill ended the throttling of writes

**Found by** a model testing the fixes of memory limits.

**Symptom.** After a burst of 120,000 own notifications, an observer with `ThrottlesWrites` admitted other writers, and its spilled rows drained at 250 a second.

**Cause.** The backlog counted only rows in memory, and the writers kept it above the threshold of a reload.

**Fix.** While rows are spilled, writers are rejected. If the queue has failing rows, which may stay spilled for good, they stop only at half of that threshold. That threshold alone was the first attempt, and still admitted writers beside 104,000 older rows.

**Tests.** `TestThrottlingQueueWithSpilledRowsIsFull`.
