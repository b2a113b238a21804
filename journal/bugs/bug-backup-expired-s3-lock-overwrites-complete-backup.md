# A writer whose S3 lock has expired overwrites a complete backup

**Who found it:** a model testing backups.

**How it showed:** after an outage of 10 s, the first of two commands replaced the backup of the second.

**Cause:** the lock ended only when a renewal was rejected, and uploads were unconditional. MinIO also accepts `If-Match` for an absent object, so it rejected none.

**Fix:** no attempt to change an object starts, and no write counts, unless a renewal that began within 6 s has succeeded. A later renewal counts only if a second object, which each owner writes once, is unchanged. Each write and deletion is conditional on the version that preceded it, which covers requests in transit. A backup deletes the files of an earlier attempt only once it is complete.

**Test:** `TestS3ExpiredLockChangesNoObjectOfItsSuccessor`, `TestS3LockOutlastsOutageWithoutAnotherWriter`, `TestS3ServesAllCommands`.

**Cost:** one more GET for each write and deletion. Writes pause while the lock is not renewed.

**Failed attempt:** sending `If-None-Match: *` first, and reading the version only after status 412. MinIO closed the connection after that status, and behind a proxy that did not pass the close on, the next request hung. Failing after any outage of 8 s was rejected, since retries promise about 25 s.

One case [was fixed later](bug-delayed-s3-deletion-removes-exported-file.md).
