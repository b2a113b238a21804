# An observer's output can exceed the space that its backlog reserved

**Status:** open, as `observer-output-exceeds-disk-reserve`. No complete fix exists.

**Who found it:** a model reading [the admission controller](../decisions/admission.md).

**How it shows:** an observer writes 1 MiB for each row of a few bytes. Its runs are rejected once only the headroom is left, and `wait` times out. Nothing is lost.

**Proof:** a write is accepted before its observer runs, and the observer's code and later state decide the output. One run may write 160 MiB, and notify further rows. So for any free space, some accepted write needs more. The store must then drop the output, which breaks P4, or wait. Only the headroom is left to take, and without that no deletion could free space.

**What the product does:** the runs get `ErrDiskFull`, which `wait` and `status` show with the store and the remedy. Reads and deletions continue, and the runs resume with space. Since [the backlog's fix](bug-backlog-stalls-on-externally-filled-disk.md), they stop at the headroom instead of at half the reserve.

**Test:** `TestAcceptedBacklogIsProcessedIfObserverWritesManyTimesItsSize` asserts the error and the resumption. Its completion on the full disk is marked as expected to fail.
