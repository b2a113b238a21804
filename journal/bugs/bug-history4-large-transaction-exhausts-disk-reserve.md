# One large transaction takes the whole disk reserve

**Who found it:** a model testing clients' histories.

**How it showed:** on three disks of 230 MiB, one transaction of 120 MB committed and left 12 MiB free. Deletions were then refused for as long as they were tried.

**Cause:** admission looked only at the disk level, and a client sends all prewrites at once. The rows were then stored in the log, as locks in checkpoints, and in the runs. The flush that would have freed the first two waited for space.

**Fix:** each prewrite states the size of its transaction, and the coordinators tell the stores how much space a quorum has above the level *exhausted*. From 1 MiB on, a transaction that sets values needs four times its size of that, or gets `ErrDiskFull`. A store also counts the transactions that it admitted in the last 3 s, and one that fits only without them waits. The store's own disk was not used as the measure, since one full store must refuse no write.

A first version admitted everything until the coordinators had measured the disks, and failed one of three runs of the script, which commits right after the start. Until then a store now goes by its own disk. That run left 119 MiB in the catalog, 50 MiB in the log and 51 MiB in the runs.

**Tests:** `TestTransactionThatWouldExhaustAQuorumOfDisksIsRefused`, `TestConcurrentLargeTransactionsShareTheSpareDiskSpace`.

**Cost:** two new protocol fields. An empty disk of 230 MiB admits 39 MiB in one transaction, however well its values compress. A disk whose reserve is 768 MiB or more refuses no transaction this way before it is full.

**Remainder:** observers' runs, deletions and commits that use the reserve stayed exempt, since the estimate could refuse forever accepted work that fits. They were [limited later](bug-uncounted-large-write-exhausts-disk-reserve.md), in part.
