# Large writes that use the reserve were not counted

**Who found it:** a model, while [limiting other transactions](bug-history4-large-transaction-exhausts-disk-reserve.md).

**How it showed:** in tests, disks with 45 MiB free admitted 12 MiB under `WithDiskReserve`, and exhausted disks admitted an observer that copied values.

**Cause:** the size check exempted every transaction that used the reserve or had no call of `Set`. A `Copy` never counted as one, even if it stored the value again.

**Fix:** such a transaction of over 1 MiB needs four times its size above the 24 MiB at which deletions are refused. It gets `ErrTooLargeForDisk`, on which a worker bisects its batch and `expire` halves its step. Small prewrites of a refused transaction are refused too, so that its retries write no locks. A `Copy` counts as a `Set` unless it is a reference or replaces its own cell, which is how the link index now writes the indexed version of a deleted or blocked page.

**Tests:** `TestLargeTransactionThatUsesTheReserveIsRefusedIfItDoesNotFit`, `TestObserverBatchThatIsTooLargeForTheDisksIsBisected`, `TestObserverRowThatIsTooLargeForTheDisksWaitsForSpace`, `TestExhaustedDiskRefusesObserverThatCopiesValues`, `TestExpiryShortensStepThatIsTooLargeForTheDisk`.

**Cost:** a row whose run exceeds a quarter of that space is blocked, and holds `wait` back, although it might have fitted.

**Still open,** weighed but not implemented:

| Write | Why it is not counted |
|---|---|
| An observer's run that sets no value | The run of one deleted page cannot be divided, so a refusal would keep the largest pages on a full disk. `TestLargeObserverRunThatOnlyDeletesIsRefusedIfItDoesNotFit` is marked as expected to fail. |
| `SetIfNewer` | A limit on a whole call could refuse a gateway's batch on an empty small disk at every retry. |
| Simultaneous transactions | Making those that use the reserve wait would throttle indexing on small disks, and a store does not know what other leaders have admitted. |

**Closed later** by [the admission controller](../decisions/admission.md). Every write now reserves from its leader's share: `TestSmallWritesOfEachClassReserveFromTheShareOfTheirLeader`.
