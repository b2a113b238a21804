# A repeated rebuild counted an empty store

**Found by** a model testing the rebuild. An old copy and an empty store ran, and the store with the current data was down. The first attempt waited. The second ended, served old rows with status 200, and the current store then exited with `lacks writes`.

**Cause.** A store counted toward `--rebuild-store-count` unless it registered without a cluster ID. The first attempt had given the empty store one.

**Fix.** A store counts only if it also has a replica or a stored timestamp limit, which no unfinished rebuild hands out. A barred store counts as before. The runbook says that drained stores count.

**Test.** `TestRepeatedRebuildDoesNotCountEmptyStore`.

**Cost.** A store without replicas that has never stored a limit, such as a drained one that last ran release 997f42e, no longer counts. The rebuild then waits, and names the count to give.
