# A program that keeps filling the disk shrinks the headroom

**Status:** open, as `external-writer-shrinks-headroom`.

**Who found it:** a model testing [the admission controller](../decisions/admission.md).

**How it shows:** another program takes all free space every 50 ms. The ballast shrinks, until deletions get 429. Reads continue, and nothing is lost.

**Cause:** space moves between the ballast and a file through the file system's free space, where the other program can take it: after a file is deleted, and after the ballast is truncated for a write.

**Why the store cannot win that race:** POSIX has no call that moves blocks from one file to another. Only a store that never frees a block is immune. These options were argued, and not built:

| Option | Why not |
|---|---|
| Rename a deleted file into the ballast | It closes the first window only. Its later truncation would also corrupt a read that still has the file open. |
| Keep all data in preallocated files, with an allocator | It replaces the formats of the log and the runs, and the store could never return space. |

**What changed:** the error advised deleting data, which it had just rejected. On a disk without space for deletions it now says to stop the other program and add space, or to start a stopped store. Deletions resume by themselves after that.

**Test:** `TestDeletionsCommitWhileAnotherProgramKeepsDiskFull` asserts the error and the resumption. Its deletions on the full disk are marked as expected to fail.
