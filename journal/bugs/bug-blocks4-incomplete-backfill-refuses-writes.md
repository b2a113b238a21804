# The backfill of an observer that returns `ErrIncomplete` refused writes

**Found by** a model testing [the fix for frequently written rows](bug-many-hot-rows-starve-spilled-rows.md), which caused it. No release has it.

**Symptom.** A weak observer with `Backfill` and `ThrottlesWrites` needed 30 runs for each of 40,000 rows. Its backlog reached 34,356 rows, and 162 of 239 writes were refused.

**Cause.** A row left its backfill step after any run, also one that cleared no notification. The step then counted as complete, so each round of runs added another.

**Fix.** A row stays in a backfill step until the notifications that the step added are cleared, or its run fails. A row of a reload still leaves after any run: its queue can spill, and a row that is never complete must not stop reloads.

**Tests.** `TestIncompleteRunsDoNotAdvanceBackfill` fails without the fix. `TestIncompleteBackfillDoesNotStopReloads` guards the reloads.

**Cost.** Eight bytes for each notified row. While other rows keep the queue long, a backfill waits for the slowest row of its step. A new leader does not know the last step, and can add one more.
