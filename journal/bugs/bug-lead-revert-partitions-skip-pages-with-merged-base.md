# Partitions of a revert skip pages if they read different copies

**Who found it:** a model reading the code.

**How it showed:** two partitions exited with 0, and a third of the pages kept the bad version.

**Cause:** the shares follow the backup's files, which differ over a merged base.

**Fix:** each partition sends a digest of those boundaries. The cluster keeps the first, and refuses another before any page changes. The stored plans of `revert --to` did not fit, since they expire with the retention.

**Test:** `TestPartitionsOfRevertShareOneDivision`.

**Cost:** one permanent cell for each partitioned revert. Gateways of v0.4.0 reject the new parameter.
