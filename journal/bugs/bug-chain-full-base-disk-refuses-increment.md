# An increment to another disk fails if the disk of its base is full

**Who found it:** a model testing the fixes of backups.

**How it showed:** `no space left on device` for the record in the base, and the pin was not renewed.

**Cause:** only permission errors were tolerated.

**Fix:** the increment writes an empty record, which needs no data block and keeps the base too. A full disk is the likeliest to be pruned, so a warning alone would risk the base. Only if that write fails as well does the increment warn and continue, as for a read-only base.

**Test:** `TestIncrementAttachesToBaseOnFullDisk`.

**Cost:** prune cannot name the increment of an empty record. The quota errors of S3 servers were not run.
