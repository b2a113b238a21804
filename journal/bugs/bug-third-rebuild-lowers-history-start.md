# A third rebuild lowers the history start after the stores restart

**Who found it:** a model testing rebuilds with power cuts on real processes. It showed once, at the 39th rebuild of a run.

**How it showed:** three rebuilds finished within 2.5 s, and all stores lost power before the third. The second timestamp floor was 29 s above the first, and the third was 28 s below the second. A worker then logged `the sender knows history start`, and `wait` had not returned after 60 s. That run ended before its final `verify`.

**Cause:** by the code and those floors, no store had stored a timestamp limit of the first two groups. The second floor derived from the first history start, which [a heartbeat reports](bug-repeated-rebuild-lowers-history-start.md), but which a store has only in memory. After the restart, the third floor had the base of the first again. Its greater offset does not cover the margin of 10 s. Stores refuse a sender that knows a later history start than theirs.

**Open:** `third-rebuild-lowers-history-start`. No fix was tried, since there was no time to test one. The fix to try: store the history start in `BARRIERS` before a heartbeat reports it.

**Test:** `TestRebuildRaisesHistoryStartAfterStoresRestart` is marked as expected to fail. It withholds the timestamp limits from the stores, and restarts those between two rebuilds. Without that restart, the history starts ascend. It checks their order, not the worker's stall. The action in the README is that of the error message, and was not tested for this case.

**Ended in v0.6.0,** in which [every recovery creates a new cluster](../decisions/recovery-as-new-cluster.md). `test/replication/recovery` has this trigger.
