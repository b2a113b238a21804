# Prune takes all backups of earlier releases for one index

**Who found it:** a model testing backups.

**How it showed:** `--keep 2` removed the only backup of one of two indexes.

**Cause:** a manifest before format version 4 has no index ID, and zero was counted as one.

**Fix:** prune keeps every backup without an index ID, and says why.

**Test:** `TestPruneKeepsWhatItCannotIdentify`.

**Cost:** the operator deletes those backups.
