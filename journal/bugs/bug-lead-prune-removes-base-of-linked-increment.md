# Prune removes the base of an increment behind a symbolic link

**Who found it:** a model following a lead from the code.

**How it showed:** the newest backup failed with `a part of the chain is missing`.

**Cause:** the listing followed no link, although `backup` does.

**Fix:** the scan follows links, and visits each resolved directory once. A backup outside the root is `keep_external`: it keeps its bases, is never removed, and does not count.

**Test:** `TestPruneKeepsBaseOfIncrementBehindSymbolicLink`.

**Cost:** prune lists the trees that links lead to.
