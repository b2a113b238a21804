# Ranking counts went negative after a worker's pause

**Found by** a model checking recorded histories.

**How it showed.** After a pause of 0.5 s, `features` returned -1 links, and omitted links below its watermark.

**Cause.** A run scanned its bucket from 256 ms before the cursor, and looked further back only if that scan was not truncated. So it applied removals, and skipped the additions of a slow transaction. Reading the code showed a second case: a changed anchor is a removal and an addition, and a cell could end between them, so a snapshot lacked a link that both versions of the page have.

**Fix.** A run applies a prefix of its bucket. After a truncated scan it looks for an earlier cell, and restarts there. The cursor records the snapshot at which no earlier cell was left, so that look is a scan of the changes since then. Without that record, as after a run of v0.4.0, it is a plain scan. The two records of a changed link share a cell.

**Test.** `TestRemovalsNeverOvertakeTheirAdditions` and `TestLinkWithChangedAnchorIsInEverySnapshot`. The first replaces `TestRemovalsMayOvertakeTheirAdditions`, which required the wrong count. `TestNegativeCountsVanishWithTheirAdditions` keeps its coverage of negative rows.

**Cost.** One more request for each truncated bucket of a run. Not measured.

**Rejected.** A plain scan in every truncated run would step over all cells that were deleted within the retention period.
