# An untried version of a quarantined row counted as failed

**Found by** a model reading [the quarantine of rows that keep being written](bug-txn-written-failing-row-never-quarantined.md).

**Symptom.** The progress that `revert`, `expire` and `block` wait for passed a new version of such a row before any run had seen it. So they could return before it was indexed, or report it as quarantined. This was shown in the store's queue, not through the commands.

**Cause.** Only `observer.Wait` read the row's untried timestamp.

**Fix.** The store holds `ProcessedExceptQuarantined` below that timestamp, and `DrainRankingQueue` uses the condition of `Wait`.

**Test.** `TestUntriedVersionOfQuarantinedRowHoldsProgress`. The condition in `DrainRankingQueue` has no test of its own.

**Cost.** Those commands wait for one run of such a row.
