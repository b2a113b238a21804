# A local increment waits for the S3 server from which its base was merged

**Who found it:** a model testing `backup prune`.

**How it shows:** the increment stays incomplete without a message, and then succeeds. It took 124 s with MinIO paused, and 26 s with MinIO stopped, in one run each.

**Cause:** `ConfirmBase` also records the increment in the sources of its base. Those optional requests get all attempts of an S3 request.

**Open,** as `prune-local-increment-waits-for-s3-source`. No fix was attempted. A short timeout would omit the record on a slow server, and that record protects a base that is deleted and merged again.

**Test:** `TestS3SourceOfBaseDoesNotDelayLocalIncrement`, which is marked as expected to fail.
