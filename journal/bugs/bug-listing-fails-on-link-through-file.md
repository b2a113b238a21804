# A broken symbolic link fails the listing of a directory

**Who found it:** a model that read the fixes of backups.

**How it showed:** only in the test: `not a directory`, for a link whose target has a file as a parent.

**Cause:** only a missing target and a loop counted as broken.

**Fix:** such a link is listed as itself. A target that may not be read still stops prune, since it may be an increment.

**Test:** `TestLocalDirectoryListsLinkThroughFile`.

**Cost:** none.
