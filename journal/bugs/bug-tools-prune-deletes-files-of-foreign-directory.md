# Prune deletes files in any directory that has a file named REMOVING

**Who found it:** a model reading the code.

**How it showed:** a test lost `draft.tmp`, `own.chunks` and `manifest.json` of a directory that never held a backup.

**Cause:** the name alone identified an interrupted removal, and suffixes alone the files of a backup.

**Fix:** an interrupted removal has a backup's manifest, which is now deleted last, or nothing but a backup's files. Only the exact names of those are deleted, also when `backup` replaces an interrupted one.

**Test:** `TestPruneKeepsWhatItCannotIdentify`.

**Cost:** none.
