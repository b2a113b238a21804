# A repeated `unblock` waited for each later block

**Who found it:** a model testing the views and feeds.

**How it showed:** under a ranking lag above its `timeout`, every repetition of an `unblock` got 504 while other URLs were being blocked.

**Cause:** a deleted block has no timestamp, so the request waited for the ranking views through the version of the whole list.

**Fix:** if a scan of changes shows that the block's cell has not changed since the ranking watermark, the request waits no further.

**Cost:** one poll of the ranking queue and one scan for each `unblock`.

**Still open:** the scan fails once garbage collection has passed the watermark, and the request then waits as before: `repeated-unblock-waits-for-other-blocks`. A fix needs a stored timestamp for each removed block, which was not built.

**Tests:** `TestRepeatedUnblockWaitsForNoOtherBlock`, and for the open part `TestRepeatedUnblockWaitsForNoOtherBlockIfRankingLagExceedsRetention`.
