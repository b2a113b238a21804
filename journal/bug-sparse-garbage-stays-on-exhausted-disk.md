# Deletions can reach 24 MiB before their garbage is freed

**Status:** open.

**Who found it:** a model testing full disks, with [bug-disks2-refused-deletions-fill-disk.md](bug-disks2-refused-deletions-fill-disk.md). This part remained after that fix.

**How it shows:** one store had 920 MiB of run files, and another program left it 27 MiB. After 3,000 of 40,000 deletions it had 22 MiB free and 20 MiB of garbage, and admitted no deletion for 90 s. No data is lost, but the operator must add space.

**Cause:** a low disk collects once a sixteenth of its run files is garbage. In a large store, the space above 24 MiB can hold too few deletions for that.

**What failed,** in one run each. Neither change was kept.

| Change on an exhausted disk | Deletions admitted | Free | Garbage | Deferred compactions |
|---|---|---|---|---|
| None | 3,000 | 22 MiB | 20 MiB | 0 |
| Any garbage is due | 7,500 | 23 MiB | 30 MiB | 115 |
| That, and a pruning needs to free only 1/256 of a file instead of 1/16 | 7,500 | 20 MiB | 29 MiB | 154 |

So the threshold is not the only cause: the compactions that became due were deferred for lack of space. Which files or partitions did not fit was not examined.

**Test:** `TestSparseGarbageIsFreedOnDiskThatRefusesDeletions`, marked as expected to fail. It shows only the threshold, so a fix must also be checked on a store of the size above.
