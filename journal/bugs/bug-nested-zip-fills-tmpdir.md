# A nested ZIP file was inflated into `TMPDIR` without a limit

**Who found it:** a model reading the code for memory limits.

**How it showed:** only in the code. A small upload could fill the disk of `TMPDIR`.

**Cause:** a ZIP file is read from its end, so one that is a compressed entry of another is first inflated to a temporary file. So is a large gzip member of such an entry.

**Fix:** that file may take half of the space that was free at its creation, as the other spool may. Beyond that the input fails with `ErrTemporaryFile`, and the message says to extract it. Concurrent inputs each have that limit.

**Test:** `TestNestedArchiveIsInflatedOnlyUpToTheLimit`.

**Cost:** such an entry needs twice its size in `TMPDIR`.
