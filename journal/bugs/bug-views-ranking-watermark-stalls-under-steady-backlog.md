# The ranking watermark stood still under a steady backlog

**Found by** a model testing the views.

**How it showed.** The views were 6 s behind, but `wait` did not return, and `ranking_lag_ms` grew without bound.

**Cause.** A run that left updates returned `ErrIncomplete`, which reported no progress for any of its rows.

**Fix.** `observer.IncompleteError` names the incomplete rows, each with a timestamp. A bucket's is the start timestamp of its first remaining cell. The shard's leader keeps it beside the notifications, and reports the greater of the two. So `wait`, the lag and `verify` all use one watermark.

**Test.** `TestWatermarkAdvancesWhileBucketIsNeverEmpty`, `TestPartialProgressRaisesWatermarkAndClearsNothing` and `TestPartialProgressAdvancesWatermarkDespiteSpills`.

**Cost.** A new protobuf field. A store of v0.4.0 ignores it, and reports the lower watermark. The progress is not replicated, so after a change of leader the observer's watermark is lower until the next run.

**Rejected.** Clearing the notifications up to that timestamp. A spill keeps only a row's oldest and newest notification, so the watermark would have passed the omitted ones.
