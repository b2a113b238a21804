# Locks older than 5 s did not count against `--memory`

**Found by** a model [reading the code](bug-memory-budget-is-no-bound.md).

**Symptom.** In a test of the lock budget, stalled transactions added another budget of locks every 5 s.

**Cause.** A transaction stopped counting after 5 s, so that one unavailable shard would not stop the large transactions of all others.

**Fix.** It now stays on record until its locks are gone. Stalled transactions still do not count against the ordinary limit. But once all transactions except the largest hold twice that limit, only one that is older than all of them is admitted. The largest is apart because one transaction can exceed the limit of a small store, and would alone stop the others.

**Tests.** `TestLockBudgetBoundsTheLocksOfStalledTransactions`, `TestOneStalledTransactionOfAnySizeStopsNoOther`.

**Cost.** While stalled transactions hold that much, a store delays prewrites of 16 KiB or more until one of them ends. If that one waits for the delayed transaction, this takes the 30 s of its prewrite timeout. [Observers have an allowance](bug-stalled-locks-delay-observers.md) beyond that bound, and [locks with an unavailable primary](bug-blocks2-stalled-locks-stop-other-tables.md) count only against transactions of such shards.
