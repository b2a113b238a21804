# The time for `Settle` counted from `Begin`

**Found by** a model testing the core.

**Symptom.** With a retention of 60 s, a transaction committed after 50 s. `Settle` could not tell its outcome 45 s later.

**Cause.** The outcome record was collected by its key, the start timestamp.

**Fix.** The record of a commit stays until the safe point reaches its commit timestamp. If a store finds none, it returns its safe point; below the commit timestamp, that proves a rollback. Pinning the start timestamp was rejected: the client may be cut off, and would hold back all collection. `verify --replicas` skips these records, since the previous release dropped them sooner.

**Test.** `TestSettleTellsUntilSafePointReachesCommitTimestamp`. `TestOutcomeBelowSafePointIsUnknownBeforeItIsCollected` expected no read in this case, and now expects one, with the same answer.

**Cost.** One read for such a `Settle`.
