# Garbage collection holds all copied versions of a cell

**Who found it:** a model testing the storage engine.

**How it showed:** after 2,002 versions of 1 MiB, each copied to a column of its own, all stores ran out of memory, and again after each restart.

**Cause:** from the first patch at or below the safe point on, the filter held every kept version until the column ended, and then expanded them all.

**Fix:** it emits the held versions as soon as a chain of patches reaches its whole value. Estimates, checksums and the checks of adopted files run the same filter. The stores, with `--memory=512MiB`, peaked at 251 MiB.

**Test:** `TestCollectionHoldsOneChainOfCopiedVersions`.

**Cost:** none. The kept entries are the same, unless a patch is invalid.
