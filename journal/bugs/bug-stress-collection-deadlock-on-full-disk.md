# A full disk had no space to collect its garbage

**Found by** a model testing under load.

**Symptom.** 40% of the pages of a full cluster were deleted, but ingest still got 429 after 12 retention periods. Each collection was discarded.

**Cause.** A collection writes a whole partition before it frees anything, and frees a flush file only with the last partition that uses it.

**Fix.** A *pruning* rewrites single files, and so frees each at once. It runs the collection's filter over all runs of the file's rows, but drops only values and references: a tombstone must outlast what it hides, and a counter's entries are replaced together. It is used whenever a collection could take the disk below half its reserve.

Two designs were rejected without being built. Collecting pieces of a partition frees no shared file until the last piece. Punching holes in dead ranges needs reference counts for ranges, and a file system that supports it.

**Tests.** `TestGarbageOfSharedFilesIsFreedOnFullDisk`, `TestPruningChangesNoAnswerAndNoChecksum`.

**Cost.** A pruning reads up to 256 bytes for each byte of its file. It needs space for the rest of one file, which is usually at most `--split-bytes`; a disk with less than that for every file with garbage frees nothing.
