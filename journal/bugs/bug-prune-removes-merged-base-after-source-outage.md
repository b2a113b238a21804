# Prune removes a base that was merged again after an outage of its source

**Who found it:** a model analyzing [the wait for an S3 source](bug-prune-local-increment-waits-for-s3-source.md).

**How it shows:** in a test, an increment in another root was taken while the source of its merged base was unavailable. The base was deleted and merged again. Prune removed it.

**Cause:** the increment [records itself in the source](bug-backup-prune-removes-base-that-was-merged-again.md) only if it can. Its other record was deleted with the base.

**Why it stays open:** the source and the new base then equal those of a history without the increment. No fix was built, since each has a greater cost:

- An increment that fails without its source would stop all backups after a source was deleted, which looks like an unmounted disk.
- A source could count each merged copy that it cannot find as a base. Every copy that was deleted, or is on another machine, would then keep its chain.

**Test:** `TestPruneKeepsMergedBaseAfterOutageOfItsSource`, expected to fail.
