# Deletions can reach 24 MiB before their garbage is freed

**Who found it:** a model testing full disks, with [bug-disks2-refused-deletions-fill-disk.md](bug-disks2-refused-deletions-fill-disk.md). This part remained after that fix.

**How it showed:** one store had 920 MiB of run files, and another program left it 27 MiB. After 3,000 of 40,000 deletions it had 22 MiB free and 20 MiB of garbage, and admitted no deletion for 90 s. No data was lost, but the operator had to add space.

| Cause | Fix, on a disk with under 28 MiB |
|---|---|
| A low disk collects once a sixteenth of its run files is garbage, and a pruning must free a sixteenth of its file. | All garbage is due, and a pruning must free 1/1024. |
| The log keeps its retention. | [It is truncated](bug-last2-expire-stalls-small-exhausted-store.md). |
| A file that two shards share gets half the space above 24 MiB, which is none. | It gets the space above 16 MiB. |
| The estimate samples blocks at a fixed stride, and so can miss all of a periodic pattern of deletions. | On any disk, each sample has a pseudorandom offset in its stride. |

**What failed:** lower thresholds alone admitted 7,500 deletions instead of 3,000, and then deferred over 100 compactions. A trace of the prunings showed why: the files with garbage had 46 to 212 MiB, and the disk and half the ballast held about 41 MiB.

**Result:** a store with 850 to 900 MiB of run files and 27 MiB free admitted all 40,000 deletions in three runs; without the fix, the hardest of them stalled after 7,500. In each, the log's space came first: it shrank by 15 MiB or more. In the hardest run that let files of 50 MiB be rewritten. That result is not reliable: in an independent rerun with the fix, the store stalled once, after 21,000 deletions. So the fix does not end the stall on a store of this size.

**What stays open:** a file is freed only as a whole, so one whose live rest exceeds the free space and half the ballast keeps its garbage. If that holds for all files, deletions still take the disk to 24 MiB. Two fixes were weighed, and not built:

| Option | Why not |
|---|---|
| Rewrite a part of a file, and punch a hole in it | Runs of several shards, open reads and transfers share a file, and references count whole files. A wrong hole loses data. |
| Files of at most 32 MiB | A partition of 2 GiB would have more runs than a merge allows, and existing files would stay large. |

**Tests:** `TestSparseGarbageIsFreedOnDiskThatRefusesDeletions`, `TestGarbageOfFilesThatTwoShardsShareIsFreedOnDiskThatRefusesDeletions` and `TestSamplesCoverThePhasesOfAPeriodicPattern`. `TestGarbageIsFreedFromFileThatExceedsFreeSpace` is expected to fail.

**Cost:** such a disk rewrites whole files for little garbage, and may release its ballast for that.

**Closed later** by [the admission controller](../decisions/admission.md). The headroom holds the largest file, and deletions leave that much: `TestDisksFilledByAnotherProgramFreeSpaceWhileStoreIsDown`.

**Still open** for a store that has lost its headroom, to [another program](bug-external-writer-shrinks-headroom.md) or to its lag. A crash must leave one whole copy of the live rows, so their new copy precedes the deletion of the old. With less space than the live part of any file, only hole punching could free garbage, and the table above still holds against it. Such a store rejects deletions with the remedy, and collects once it has space.
