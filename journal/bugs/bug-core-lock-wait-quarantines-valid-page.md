# A valid page was quarantined while it waited for a lock

**Found by** a model testing the core.

**Symptom.** The primary of an orphaned lock was unavailable for 3 minutes. The page was quarantined, and a pending `wait` failed with 409.

**Cause.** A timeout in `Observe` counted as a failure of the row, also if a read had spent that time waiting in a store.

**Fix.** The router marks the error of a call whose context ends after a store has made it wait, and the worker treats that as an unavailable shard. Treating every timeout so was rejected: a row that is too slow by itself must be quarantined. It has no cost.

**Tests.** `TestRowThatWaitsForLockIsNotQuarantined`.
