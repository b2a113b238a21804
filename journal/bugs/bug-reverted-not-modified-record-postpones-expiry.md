# Reverted not-modified records postpone `expire`

**Who found it:** a model reading the code.

**How it showed:** a page that only the bad crawl had seen is not expired.

**Cause:** `revert` compares only the source versions, and a not-modified record has no revocation.

**Fix:** none; open. Restoring the cell is not enough, since a replay would write it again. It needs a revocation in that cell, which was not tried.

**Test:** `TestRevertedNotModifiedRecordDoesNotPostponeExpiry`, expected to fail.

**Cost:** none.
