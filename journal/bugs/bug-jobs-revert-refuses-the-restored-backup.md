# `revert` refuses the backup of v0.4.0 from which the cluster was restored

**Who found it:** a model testing the fixes of reverts.

**How it showed:** exit code 2, with the advice to pass `--accept-other-index`.

**Cause:** such a backup has the ID of its index only in its manifest, and `revert` compares it with the IDs in the rows.

**Fix:** `restore` imports the record of that ID if the files lack it.

**Test:** `TestRevertAcceptsRestoredBackupWithoutIDRecord`.

**Cost:** one more request for each partition without the record. A cluster that v0.4.0 has restored still needs the flag.
