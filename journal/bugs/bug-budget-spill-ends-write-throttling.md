# A spill ended the throttling of writes

**Found by** a model testing the fixes of memory limits.

**Symptom.** After a burst of 120,000 own notifications, an observer with `ThrottlesWrites` admitted other writers, and its spilled rows drained at 250 a second.

**Cause.** The backlog counted only rows in memory, and the writers kept it above the threshold of a reload.

**Fix.** While rows are spilled, writers stop at half of that threshold. A spilled row that always fails therefore lowers the backlog limit, but stops no writer.

**Tests.** `TestThrottlingQueueWithSpilledRowsAdmitsWritersOnlyBelowItsReloadThreshold`.
