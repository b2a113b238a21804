# A lock that the filesystem refuses counts as held

**Who found it:** a model reading the code.

**How it showed:** by reading only: without `flock`, two backups, exports or checkpointed ingests could write at once. No such filesystem was run.

**Cause:** every error but `EWOULDBLOCK` was taken for success.

**Fix:** `LockFile` returns the error.

**Test:** `TestFailedLockIsNotHeld`, with a closed descriptor.

**Cost:** those commands refuse a filesystem without `flock`.
