# A resumed backup omits a damaged file of notifications

**Who found it:** a model testing backups.

**How it showed:** `--resume` exited with 0, and `restore` rejected the backup.

**Cause:** the journal forgot a file of the wrong size, but only the second pass was repeated.

**Fix:** the journal's first record counts the files of the first pass. Unless all match their checksums, the backup starts over. Files of rows are verified too, and copied again if they differ.

**Test:** `TestResumedBackupIsWholeAfterDamageToItsFiles`.

**Cost:** `--resume` reads all files that it keeps, and renews the pin of its snapshot meanwhile.
