# After a revert of future-dated not-modified records, `expire` deletes live pages

**Who found it:** a model testing backups.

**How it showed:** a crawler's clock was 20 hours ahead. After its revert, correct not-modified records were ignored, and `expire --dry-run` listed their pages.

**Cause:** the revert revoked all times up to that of the bad record.

**Fix:** it revokes no time after its own start. That lowers the rank of the cell, so it replaces any record that is unchanged since the start.

Leaving such records in place was rejected: they would postpone the expiry of pages that nothing else has seen.

**Cost:** a replay of a record that is dated after the start counts again, which only postpones an expiry. A correct record that arrives before the revert has reached its page still loses, so crawl again after the revert.

**Test:** `TestRevertOfFutureNotModifiedRecordAdmitsCorrectOnes`.
