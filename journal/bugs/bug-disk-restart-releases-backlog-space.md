# A restart released the space for the backlog

**Who found it:** a model testing [the preallocation for a backlog](bug-backlog-stalls-on-externally-filled-disk.md).

**How it showed:** after a rolling restart, `BALLAST` fell from 326 to 80 MiB beside an unchanged backlog. Another program then filled the disks, and indexing stalled.

**Cause:** only the store that admitted a row knows its size. A new leader assumed 256 bytes, and the reservation followed that estimate after 30 s. A starting store also shrank its ballast before its first quota.

**Fix:** a lower estimate no longer reduces the reservation. It falls as the store's own files grow, and ends after 10 s without any backlog. The coordinators report no empty backlog while a shard lacks a leader. A starting store takes its reservation from the size of its ballast.

**Result:** with real processes, the ballast stayed at 324 MiB, and the backlog was indexed on the filled disks.

**Tests:** `TestBacklogIsProcessedAfterRestartAndFillOfDisks`, `TestBacklogIsNotEmptyWhileShardHasNoLeader` and `TestBacklogReservationShrinksOnlyWithFileGrowthOrEndOfBacklog`, which replaces the test of the 30 s period. With 8 rows the first passed without the fix, since the ballast does not shrink by less than a quarter of the headroom.

**Cost:** a cluster that always has some backlog, and whose files do not grow, keeps the reservation of its peak.

**Still open,** as `backlog-stalls-on-externally-filled-disk`: the reservation is the larger of the estimates from before and after a change of leader, and not their sum. `TestBacklogThatGrowsAcrossRestartsIsProcessedAfterFillOfDisk` is expected to fail. These options were argued, and not built:

| Option | Why not |
|---|---|
| Keep the sizes in the shard's replicated state | It would close the case, but changes the format, splits and merges. |
| Give unknown rows the size of later ones | One large page could make admission reject all ingest until the backlog is indexed. |
| Add each rise of the estimate to the reservation | Any steady ingest would raise it to its limit. |
