# An edited checkpoint makes an export write outside its directory

**Who found it:** a model testing the commands' guards.

**How it showed:** `export --resume` replaced `../outside.txt`.

**Cause:** the checkpoint's names were trusted. Staged and temporary names also followed symbolic links.

**Fix:** a checkpoint may name only the files of its format. Every local change goes through an `os.Root`, and creates its temporary file exclusively.

**Test:** `TestDamagedOrEditedExportCheckpointIsIgnored`, `TestLocalDirectoryChangesNoFileOutside`, `TestReplaceFileFollowsNoLinkAtItsTemporaryName`.

**Cost:** none.
