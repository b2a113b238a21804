# A delayed deletion removes a file of the next export

**Who found it:** a model reading the code.

**How it showed:** in a test, a DELETE that was held back removed an object written after it was sent. The sender's own export was exposed too, if a retry of the deletion succeeded first.

**Cause:** an export deletes the earlier files before it publishes, so that a crash leaves no mix. On general purpose buckets, the only [condition of a deletion](https://docs.aws.amazon.com/AmazonS3/latest/userguide/conditional-deletes.html) is the entity tag, which is equal for equal content. The tested MinIO ignores it.

**Fix:** each deletion under a lock, also of `backup` and `prune`, is [presigned](https://docs.aws.amazon.com/AmazonS3/latest/API/sigv4-query-string-auth.html), and expires before the lock can. Its signing time is the `Date` of the preceding response, so only the rates of the clocks matter, as for the lock. After an attempt without a response, the owner delays its writes until the expiry, and leaves its lock to expire.

**Test:** `TestS3DelayedDeletionKeepsLaterObject`, `TestS3ExpiredDeletionIsRepeated`. The former replaces a test that wrote without a lock, which no export does. Both ran against MinIO, not AWS.

**Cost:** up to 8 s after a lost response to a deletion. A bucket policy must allow query authentication. Deletions needed a [short round trip](bug-prune-s3-deletions-expire-at-high-latency.md), and a proxy that replaces `Date` needs the server's time. A server that accepts a request and then executes it seconds later is [not covered](bug-stalled-s3-deletion-removes-later-file.md). A [later fix](bug-backup-s3-deletions-fail-behind-proxy-with-slow-clock.md) replaced `Date`.

**Failed attempts:** replacing the files without deleting them, or by empty objects, leaves a directory after a crash that looks like a complete export. Unique names would break its readers. A new signature for each attempt changed the URL, so a fault that hits each URL once failed all attempts.
