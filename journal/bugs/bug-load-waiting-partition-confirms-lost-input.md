# A waiting partition confirms pages that the cluster has lost

**Who found it:** a model testing initial loads and restores.

**How it showed:** the cluster was replaced or rolled back while partition 2 of 3 waited. All commands exited with 0, and the index had 500 of 800 pages.

**Cause:** `Advance` recorded the partition's input ID again if it was missing, although that proves the loss.

**Fix:** the ID travels with [the attempt of an import](bug-load-running-restore-confirms-lost-files.md), whose checkpoint covers the partition's pages. The records of the input IDs outlive the load, so a command that resumes after another run has completed it can tell.

**Test:** `TestInitialLoadFailsInAReplacedCluster`, `TestInitialLoadFailsIfARollbackHasLostItsPages` and `TestPausedInitialLoadFailsIfAnotherRunHasCompletedWithOtherInput`.

**Cost:** one row for each partition stays in the metadata table.

**Reproduction:** the script hung on the output of partition 1 once partition 2 correctly failed, so it was adapted to require that failure to report the loss, rerun the partition and expect all 800 pages, and to pause partition 2 by SIGSTOP instead of relying on a 10 s sleep.
