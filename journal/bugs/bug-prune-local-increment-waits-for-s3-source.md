# A local increment waits for the S3 server from which its base was merged

**Who found it:** a model testing `backup prune`.

**How it shows:** the increment stays incomplete without a message, and then succeeds. It took 124 s with MinIO paused, and 26 s with MinIO stopped, in one run each.

**Cause:** `ConfirmBase` also records the increment in the sources of its base. Those optional requests get all attempts of an S3 request.

**Open,** as `prune-local-increment-waits-for-s3-source`. Only that record protects the increment's chain if the base is then deleted or damaged, and only the server can store it. So during an outage an increment must wait, fail, or omit the record.

- A timeout within the test's 10 s omits it after a short outage, and at a round trip of 2 s, since it takes six requests. That turns this delay into [a loss](bug-prune-removes-merged-base-after-source-outage.md).
- Writing it after `Finish` shortens no command, and a kill in between omits it.
- A record in the base's parent directory protects a base that is merged again there, but not the source, which is the only intact copy until then.

None was built.

**Test:** `TestS3SourceOfBaseDoesNotDelayLocalIncrement`, which is marked as expected to fail.
