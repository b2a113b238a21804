# A paused worker deleted pages that were ingested after `unblock`

**Found by** a model testing the views. A worker was paused during the sweep of a block. After `unblock`, a new ingest and `wait`, it resumed and turned 2,000 live pages into tombstones. `verify` passed.

**Cause.** Workers held the block list for a 2 s lease. A sweep waited out the lease and then the watermark, and assumed that a run with the older list would conflict with the run that had processed the same notification. That later run often writes nothing, or only the source cell, so nothing conflicted. The same gap let a paused run [revive a blocked page](bug-history-paused-worker-revives-blocked-page.md), and show hidden links after a new `block` had returned.

**Fix.** The lease is gone. Each run reads the list's version at its own snapshot, and takes the read lock of a cell that belongs to that version. A change marks the version as superseded, and its sweep first deletes the cells of all superseded versions. A run with an outdated list has then committed, and the sweep sees it, or can never commit.

| Option, not built | Drawback |
|---|---|
| All runs lock the one version cell | Its writer conflicts with every overlapping reader, and busy workers always overlap, so `block` could starve. |
| Every run that a sweep causes writes the indexed version | Page observers and the feed would report unchanged pages, and the sweep of `unblock` never visits the page that a paused run deletes. |

A change still waits 2 s, so that gateways have refreshed their lists and concurrent sweeps yield to one. No guarantee depends on it.

**Tests.** `TestPausedRunCannotDeletePageAfterUnblock`, `TestPausedRunCannotRevivePageAfterBlock` and `TestPausedRunCannotShowLinksAfterBlock`. `TestBlockChangeCompletesBesideOverlappingRuns` covers starvation. `TestBlockCoversPageIndexedWithCachedList` used to require that a worker indexes a blocked page within its lease, and now requires that it does not.

**Cost,** not measured. Each transaction of the link observer has one more read and one more locked row, both in the shard of `linkindex_blocks`. That made [its outage stop all indexing](bug-block-list-outage-stops-indexing.md).
