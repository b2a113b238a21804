# Run files used up the spare inodes

**Who found it:** a model testing [the spare inodes](bug-review-exhausted-inodes-stall-stores.md).

**How it showed:** with `--split-bytes=2MiB`, after another program had taken all inodes, one batch of deletions raised a store's run files from 102 to 247. No spare inode was left for `BARRIERS`, and all shards stalled.

**Cause:** flushes and compactions divide their output into files by size, so one job needed many inodes. Any file could take the last one.

**Fix:** on a disk with few inodes, a job writes one file. A run file is not created in the last 16 inodes: a flush waits, and any other job is deferred. In two runs of the same case, at least 131 of 142 spare inodes were left at each check.

**Rejected:** refusing all background work during the shortage. Merges are what deletes the files of flushes.

**Tests:** `TestRunsShareOneFileOnDiskWithFewInodes`, `TestRunFilesLeaveTheLastInodesToTheLog`.

**Cost:** files that are written during the shortage are larger, so their garbage is freed later. A snapshot with more files than the store has inodes fails until inodes are freed.
