# Prune removes the base of a running increment

**Who found it:** a model testing backups.

**How it showed:** an increment exited with 0, and could not be restored.

**Cause:** `INCOMPLETE` named no base until the first pass had ended, and neither command looked at the other again.

**Fix:** an increment names its base in `INCOMPLETE`, writes a record into the base, and then checks that the base has no `REMOVING`. A removal writes `REMOVING`, and then reads the records. The increment checks its chain again before it writes `SHA256SUMS`. A locked directory with an empty `INCOMPLETE`, which v0.4.0 writes, stops the prune.

**Test:** `TestPruneKeepsBaseOfRunningIncrement`, `TestIncrementFailsIfItsBaseIsDeletedMeanwhile`.

**Cost:** after a prune is killed just as it begins a removal, that backup is no base until the next prune.

Locking the base instead would have made two increments of one base exclude each other.
