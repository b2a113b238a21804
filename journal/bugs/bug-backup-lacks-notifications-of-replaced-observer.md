# A backup listed an observer whose notifications it lacked

**Found by** a model reading the backup's code. A test reproduced it.

**Symptom.** A backup succeeded although an observer was removed during it, and registered again without `Backfill`. The restored observer would never run for the changes that were pending.

**Cause.** The removal drops notifications that the backup has yet to copy. Only a backfill made up for them.

**Fix.** The backup fails if the last removal of such an observer is later than its first pass, and `--resume` starts over. A backfill at the restore was rejected: it would repeat runs, and run for cells that precede the registration.

**Test.** `TestBackupFailsIfObserverIsRegisteredAgainWithoutBackfill`.

**Cost.** Such a backup must be repeated.
