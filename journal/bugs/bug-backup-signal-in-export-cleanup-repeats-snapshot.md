# A signal during the cleanup of an export made `--resume` repeat its snapshot

**Who found it:** a model testing the fixes of backups and exports.

**How it showed:** SIGTERM arrived after the last file was published in S3. The command exited with 0, and so did the next `export --resume`, with the 10 pages of the earlier snapshot instead of 79.

**Cause:** [an earlier fix](bug-s3-export-resumes-complete-export-at-high-latency.md) ran the cleanup in the context that a signal cancels, and its error was ignored.

**Fix:** deleting the checkpoint is the last step of the publication. The first signal does not cancel it. If it fails, the command exits with 1 and advises `--resume`.

**Test:** `TestS3ExportThatSucceedsLeavesNoCheckpoint`.

**Cost:** an export whose files are complete can exit with 1.
