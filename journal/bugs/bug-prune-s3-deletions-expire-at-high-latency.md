# S3 deletions expired at a round trip of 2 s

**Who found it:** a model testing `backup prune`.

**How it showed:** at a round trip of 2.6 s, `backup`, `export` and `prune` failed with "Request has expired: permission denied". A backup also failed at 2.0 s, and succeeded at 1.7 s. v0.4.0 succeeded at 2.6 s.

**Cause:** the lock always lasted 8 s. A [presigned deletion](bug-delayed-s3-deletion-removes-exported-file.md) expires with it, so that had to cover the age of a renewal, a read of the lock, and the deletion. From 3 s on, no renewal was confirmed in time, so writes failed too.

**Fix:** the lock object states its duration, 8, 16, 32 or 64 s, and the next owner waits that long. The owner raises it to four times the sum of the round trip and the renewal interval, and never lowers it. It measures two consecutive renewals, the read before a deletion, and an expired deletion. A deletion takes its time of signing and its validity from one version of the object.

**Tests:** `TestS3DeletionDoesNotExpireAtHighLatency`, `TestS3LockIsUsableAndReleasedAtHighLatency`, and `TestS3NextOwnerWaitsForDeletionOfExtendedLease`, which also fails if the next owner waits only 8 s. On real processes behind a delaying proxy, `backup`, `export` and `prune` succeeded at 2.6 s and at 5 s, in one run each, and left no lock.

**Cost:** above a round trip of 1 s, the lock of a killed command and the wait after a lost response to a deletion last up to 64 s. A concurrent writer of v0.4.0 takes an unrenewed lock after 8 s regardless, and the owner then notices only at its next renewal.

**Rejected:** signing right after a renewal saves one round trip, and leaves the limit of the writes.
