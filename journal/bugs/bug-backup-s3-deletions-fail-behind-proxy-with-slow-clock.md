# S3 deletions fail behind a proxy with a slow clock

**Who found it:** a model testing backups.

**How it showed:** behind an nginx whose clock was 10 s slow, every backup failed with "Request has expired". With a fast clock, a deletion could outlast its lock.

**Cause:** a deletion was presigned from the `Date` of the preceding response, which a proxy replaces.

**Fix:** it is signed from the `Last-Modified` of the lock object, which the server itself sets at each renewal.

**Test:** `TestS3DeletionIgnoresClockOfProxy`. `TestS3ExpiredDeletionIsRepeated` now falsifies `Last-Modified` instead of `Date`. Both ran against MinIO, not AWS.

**Cost:** one more GET for each deletion under a lock.
