# One quarantined row that was written often filled the backlog

**Found by** a model testing transactions and observers.

**Symptom.** An observer with `ThrottlesWrites` failed on one row with a key of 2,000 bytes. After 1,621 writes of that row, its shard refused every write of the column, the correction included.

**Cause.** [The memory limit of a queue](bug-memory-budget-omits-notifications.md) counts every notification. Coalescing started at a number of notifications that this limit kept the queue from reaching. Also, a backlog that was full of quarantined rows had always refused their corrections, and the memory limit made that much easier to reach.

**Fix.** Coalescing also starts once the notifications beyond two in a row weigh more than the free part of the limit. A full backlog admits a write whose observed rows have all failed in their latest version. Such a write resets the row's failures, so each run admits one more notification, which is coalesced.

**Tests.** `TestFrequentlyWrittenRowDoesNotExhaustMemoryLimit`, `TestBacklogOfQuarantinedRowsAdmitsTheirCorrection`.

**Cost.** Corrections that fail again can take a failing row from one notification to three, beyond the limit. A claimed row is not coalesced, so frequent writes during one long run can fill the backlog until that run ends.
