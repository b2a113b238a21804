# The deletion of a very large page waits on a small full disk

**Status:** open, as `large-page-waits-on-small-full-disk`. It is a cost of [the admission controller](../decisions/admission.md).

**How it shows:** with 64 MiB available, which is the headroom of a nearly empty store, the run that deletes a page with 14 MiB of link rows gets `ErrTooLargeForDisk`. The page stays blocked until there is space. With 128 MiB it is deleted. Nothing is lost.

**Cause:** one transaction has all effects of a page, and reserves four times its size. Such runs were exempt before, and could take the space that the removal of garbage needs.

**Weighed:** a headroom of 160 MiB from the start would cover every page, but each store of `demo`, `up` and the tests would preallocate it.

**Test:** `TestLargePageIsDeletedWithinTheHeadroom`, marked as expected to fail.

**Related:** `verify --repair` did not halve a batch that was too large for the disks, and now does: `TestRepairHalvesBatchThatIsTooLargeForTheDisk`. `WritePages` promises one transaction, so it returns the error to its caller.

**Weighed again, and not built:**

| Option | Why not |
|---|---|
| Reserve three copies of such a run instead of four | It only moves the limit to about 14 MiB, and no longer covers two checkpoints and the run. |
| A headroom that follows the largest applied run | It must be stored, and never shrinks. The reserve is twice the headroom, so one large page would leave a minimum disk almost no space for data. |
| Delete the page in several transactions | The views would be torn between them. |

**Why no small disk can promise it:** P6 needs one transaction, which may have 160 MiB. Its rows are in the log and in a run at one time, before it frees anything. That is 320 MiB if they do not compress, and the reserve of a minimum disk is 128 MiB. A limit on pages by the disk's size would reject valid pages, and still fail once another program shrinks the disk. So the run is rejected, `wait` names its size and the remedy, and it commits once there is space. The test now asserts both.
