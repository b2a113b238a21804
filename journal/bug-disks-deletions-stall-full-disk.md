# Deletions take a small full disk to where no garbage is freed (open)

**Who found it:** a model testing the fixes for full disks. 997f42e stalls too.

**How it showed:** three disks of 500 MiB had 72 MiB free, and 40% of the pages were deleted. The disks fell to 15 MiB, `wait` hung, and ingest still got 429 after nine retention periods. No data was lost.

**Cause, from the code:** deletions are admitted down to a quarter of the reserve, without counting memtables. Their flushes continue to an eighth. Pruning leaves a sixth free, so from there it selects no file, whatever that would free.

**Fix:** none was attempted, since no time was left to test a change to the order of the disk's limits. To try: count memtables against deletions, and let a pruning that frees more than it writes use the remaining space. Adding space ends the stall.

**Test:** `TestGarbageIsFreedBelowSixthOfReserve`, marked as `garbage-stays-below-sixth-of-reserve`. It starts from the final state.
