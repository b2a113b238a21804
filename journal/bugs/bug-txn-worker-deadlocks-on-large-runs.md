# A worker deadlocked when large runs conflicted

**Found by** a model testing transactions and observers.

**Symptom.** The worker stopped calling `Observe`, and kept renewing its claims.

**Cause.** A batch held its slot while it waited for a part. A large part releases its slot during its wait for memory, and then needs one again.

**Fix.** A batch releases its slot while it waits for a part.

**Tests.** `TestBatchThatWaitsForItsPartHoldsNoSlot`.
