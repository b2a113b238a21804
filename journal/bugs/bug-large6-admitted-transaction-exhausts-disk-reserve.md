# An admitted transaction of observed rows filled every disk

**Who found it:** a model testing the latest fixes.

**How it showed:** on disks of 230 MiB, one transaction set an observed column in 1,500,000 rows with a common prefix of 50 bytes. It committed, the disks reached 0 bytes, and the shard had no leader.

**Cause:** the [disk reservations](bug-history4-large-transaction-exhausts-disk-reserve.md) took the size of a transaction after prefix compression, at most 14 MiB. A checkpoint stores the whole key of each notification, over 100 MB, and the catalog holds two checkpoints.

**Fix:** the client counts each row with its whole key and 10 bytes of framing. Prefix compression of the checkpoint was not tried, since it changes the stored format.

**Test:** `TestDiskAdmissionCountsUncompressedRowKeys`.

**Cost:** the client does not know which columns are observed, so small disks also refuse such a transaction without an observer, although it would fit.

**Remainder:** a key counted once, however many observers its row notified. That has [its own fix](bug-several-observers-exhaust-disk-reserve.md).
