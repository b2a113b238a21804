# A repeated `unblock` waited for each later block

**Who found it:** a model testing the views and feeds.

**How it showed:** under a ranking lag above its `timeout`, every repetition of an `unblock` got 504 while other URLs were being blocked.

**Cause:** a deleted block has no timestamp, so the request waited for the ranking views through the version of the whole list.

**First fix:** if a scan of changes showed that the block's cell had not changed since the ranking watermark, the request waited no further. That scan failed once garbage collection had passed the watermark: `repeated-unblock-waits-for-other-blocks`.

**Fix:** the scan is gone. A removal sets an empty cell, chosen by a 16-bit hash of the block, in the row of the list's version, and the request waits for that cell's timestamp. v0.4.0 sets no such cell, and an older one would end the wait too early. So each change also sets a cell whose timestamp equals the version. If they differ, the version is the bound, and the next change keeps its own timestamp as one for all blocks. v0.4.0 reads none of these cells.

**Cost:** one more read and one or two more cells for each change, and at most 65,538 cells in all. An `unblock` also waits for a later one with the same hash, and for changes that v0.4.0 makes.

**Tests:** `TestRepeatedUnblockWaitsForNoOtherBlock`, `TestRepeatedUnblockWaitsForNoOtherBlockIfRankingLagExceedsRetention` and `TestTimestampOfRemovedBlockCoversOnlyItsRemovalAndUntrackedChanges`.
