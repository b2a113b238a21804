# `block` waited on an exhausted disk with a backlog

**Found by** a model testing full disks, with [the same hang of `expire`](bug-disks-expire-hangs-on-exhausted-disk.md).

**Symptom.** While exhausted disks refused to index a page, `block` neither returned nor deleted anything.

**Cause.** The sweep waited for the watermark before its first batch, to limit its notifications, and before it completed. The refused page held the watermark back. The sweep's cursor and the observer's tombstones were also written with `Set`, so the disk would have refused them.

**Fix.** While a full disk blocks rows, the sweep paces itself by the rows that workers have not tried yet, and completes once the stored rows show no matching page or link. That includes the source versions from before the block. Its cursor, the tombstones and the pages that only hide links are written as copies, which count as deletions.

That still left a wait if a page linked to a blocked URL and had a newer version that the disk refused. The sweep now hides the link in the indexed version itself, and leaves the newer one to the observer.

**Test.** `TestBlockFinishesBesideBacklogOfExhaustedDisk` and `TestBlockHidesLinkOfPageWhoseNewVersionIsRefused`. On three real stores with 36 MiB free, a block of half the pages ended and ingest resumed, in one run.

**Cost.** In that state the block's ranges are scanned once a second at its end, and each scan rewrites up to 20 such pages. `unblock` adds links, and so still waits for space.
