# One scan of a row with many copies ends a quorum

**Who found it:** a model testing the storage engine.

**How it showed:** `ScanRowPages` of a row with 3,000 copies of an overwritten value of 1 MiB ended the leader, and then the next.

**Cause:** the limit on a row was checked before its references were resolved, each of which adds a whole value.

**Fix:** it is checked after each reference too, and a row over 1 MiB is charged to the store's read memory. The scan fails as documented. The store peaked at 427 MiB of 512.

**Test:** `TestRowLimitCountsValuesOfCopies`.

**Cost:** none. `Scan` still reads such a row.
