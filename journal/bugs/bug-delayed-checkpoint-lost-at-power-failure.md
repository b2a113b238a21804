# A checkpoint that was confirmed during an outage was lost at a power failure

**Who found it:** a model that reviewed the tokens.

**How it showed:** while an unrelated shard was unavailable or held a lock, a feed, an export or `CommitCheckpoint` returned a checkpoint. After a reboot of all coordinators it got 410.

**Cause:** a checkpoint is one number for all rows, and needs every earlier transaction to be decided. After 4 s the call gave up, committed nothing, and returned success.

**Fix:** `CommitCheckpoint` waits, or fails with `ErrUnavailable`. A feed or an export names the rows of its views with `Token.LimitToRanges`. After those 4 s it waits only for the locks of these rows, and the coordinators store a checkpoint for each range. A later timeline accepts the token for a request whose ranges lie within those. The text of a token is unchanged.

That suffices because each transaction that changes a view writes a row of its range, or the feed would miss it. A copy that has the range's checkpoint therefore has that view at the token.

A named feed has no filter, so `feed ack` accepts the checkpoint of any range, and each reader checks it for its own rows. An acknowledged token that no feed or export returned is not committed during an outage.

**Rejected:** failing every checkpoint, which stops a filtered feed for the outage of any shard.

**Tests:** `TestFeedKeepsPositionAcrossPowerFailureDespiteUnrelatedLock`, `TestCheckpointOfRangesCoversNoOtherRowsAndNoLaterToken`, `TestCheckpointIsNotConfirmedAboveUndecidedLockInItsRows` and `TestRangeCheckpointsAreDroppedOnceOthersImplyThem`.

**Cost:** `NewCheckpoint`, `feed create`, `convert-checkpoint` and the start of a revert need all shards. So do feeds and exports before cluster version 8. A batch during an outage takes 4 s longer instead of 8 s. Once the ranges take 256 KiB, further ones get 503 until the outage ends.
