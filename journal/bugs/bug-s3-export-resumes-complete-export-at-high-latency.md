# `export --resume` published a complete export again

**Who found it:** a model fixing [deletions at high latency](bug-prune-s3-deletions-expire-at-high-latency.md).

**How it showed:** in a test with a slow S3 server, the second of two runs of `export --resume` exited with 0, and had the one page of the first instead of three.

**Cause:** the deletion of the checkpoint follows eight other requests, and all had 10 s. The next run took the remaining checkpoint for an interrupted export.

**Fix:** that timeout applies only after a failure or a signal.

**Test:** `TestS3ExportDiscardsItsCheckpointAtHighLatency`.

**Cost:** if the server stops after the last file is published, the command exits only after the attempts of those requests. It then [exits with 1](bug-backup-signal-in-export-cleanup-repeats-snapshot.md).
