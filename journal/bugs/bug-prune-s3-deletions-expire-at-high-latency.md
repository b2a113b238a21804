# S3 deletions expire at a round trip of 2 s

**Who found it:** a model testing `backup prune`.

**How it shows:** at a round trip of 2.6 s, `backup`, `export` and `prune` failed with "Request has expired: permission denied". A backup also failed at 2.0 s, and succeeded at 1.7 s. v0.4.0 succeeded at 2.6 s.

**Cause:** a [presigned deletion](bug-delayed-s3-deletion-removes-exported-file.md) lasts 7 s from the last renewal of the lock. That must cover the renewal's age, a read of the lock, and the deletion.

**Open,** as `s3-deletions-expire-at-high-latency`. No fix was attempted. Signing right after a renewal would save the read.

**Test:** `TestS3DeletionDoesNotExpireAtHighLatency`, which is marked as expected to fail. It delays the read and the deletion by 4 s each, so that every run expires.
