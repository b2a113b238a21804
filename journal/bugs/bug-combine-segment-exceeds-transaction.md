# A combine segment that exceeded one transaction was never applied

**Found by** a model checking the documented limits.

**Symptom.** Its row was quarantined for good, and its updates were not applied.

**Cause.** A run applied all updates of a bucket from 4 s, whatever their size or that of the values.

**Fix.** A run reads 8 MiB of updates, applies up to 16,384 keys and 8 MiB of values, and leaves the other updates in their cells. It then returns `observer.ErrIncomplete`, which commits and keeps the row notified. Notifying the segment again was rejected: that notification is later than the updates, so `Wait` would return before they were applied. The cost is several transactions for such a segment. What `OnChange` writes for one part must still fit.

**Tests.** `TestSegmentThatExceedsOneTransactionIsAppliedBeforeWaitReturns`.
