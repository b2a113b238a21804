# A backlog could exhaust the disk, which then refused deletions

**Found by** a model reading [the design of the reserve](../decisions/disk-reserve.md).

**Symptom.** Indexing stopped at a third of the reserve, so `wait` did not return. Deletions were refused at the same level, so only more disk space ended the stall.

**Cause.** Deletions and the backlog had one limit.

**Fix.** Deletions, and the transactions that set no value, are admitted down to a quarter of the reserve. The client marks the whole transaction, because a store sees only a part of it.

That alone was not enough, for two reasons. The copy of a small page is written as a value, so the mark follows the calls of `Set`. And a worker put a deleted page in one batch with the refused backlog. Halving such a batch was rejected, since each refused commit writes a rollback record. The worker instead runs each row without a commit, and commits those that set no value.

**Result.** On three real stores with 41 MiB free and a reserve of 128 MiB, 16,816 deletions were indexed and ingest resumed, in one run. In another the disks were filled to 40 MiB directly after the load, and had 30 MiB three seconds later, probably after flushes. Those deletions did not finish in 150 s: on so small a disk, the memtables are larger than the 10 MiB between the two limits.

**Test.** `TestExhaustedDiskIndexesDeletionsBesideItsBacklog`.

**Cost.** While disks are exhausted, a weak observer runs once more for each row of a refused batch. Below a quarter of the reserve, deletions needed [a further fix](bug-disks-deletions-stall-full-disk.md).
