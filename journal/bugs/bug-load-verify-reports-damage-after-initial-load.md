# After an initial load, verify reported an intact index as damaged

**Found by** a model testing the initial load.

**How it showed.** During the fill, `verify` and `verify --repair` listed each queued cell as outdated.

**Cause.** A queued cell at or below the observer's watermark is a defect. An initial load imports the queue without notifications, so that watermark does not cover it.

**Fix.** The check applies only to complete views. The fill notifies the buckets, and ends only when they are applied.

**Test.** `TestVerifyAcceptsQueueWithoutNotificationsDuringFill`.
