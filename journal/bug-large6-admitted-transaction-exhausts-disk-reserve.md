# An admitted transaction of observed rows filled every disk

**Who found it:** a model testing the latest fixes.

**How it showed:** on disks of 230 MiB, one transaction set an observed column in 1,500,000 rows with a common prefix of 50 bytes. It committed, the disks reached 0 bytes, and the shard had no leader.

**Cause:** the [disk reservations](bug-history4-large-transaction-exhausts-disk-reserve.md) took the size of a transaction after prefix compression, at most 14 MiB. A checkpoint stores the whole key of each notification, over 100 MB, and the catalog holds two checkpoints.

**Fix:** the client counts each row with its whole key and 10 bytes of framing. Prefix compression of the checkpoint was not tried, since it changes the stored format.

**Test:** `TestDiskAdmissionCountsUncompressedRowKeys`.

**Cost:** the client does not know which columns are observed, so small disks also refuse such a transaction without an observer, although it would fit.

**Still open:** `several-observers-exhaust-disk-reserve`. A key counts once, however many observers its row notifies. With four observers, 450,000 such rows were admitted and filled the disks in one run of one. `TestDiskAdmissionCountsNotificationsOfEachObserver` is marked as expected to fail. A fix needs the key bytes of each column in the prewrite, so that a store can multiply them by its observers; that was not tried.
