# Two restores get the same index ID

**Who found it:** a model reading the code.

**How it showed:** in a test, three clusters restored a backup whose snapshot was 30 s ahead of their clocks, and all got one index ID. Prune and revert would take them for one index.

**Cause:** the ID is the first timestamp after the snapshot.

**Fix:** if the snapshot is ahead of the oracle, the restore adds a random offset below 2^28.

**Test:** `TestRestoresOfBackupAheadOfClockGetDifferentIndexIDs`.

**Cost:** those timestamps are up to one second further ahead of the clock.
