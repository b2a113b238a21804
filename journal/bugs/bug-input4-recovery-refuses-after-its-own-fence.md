# `recover-shards` barred the lost stores and then refused

**Who found it:** a model testing [an earlier fix](bug-operator3-recovery-opens-half-restore-after-rebuild.md).

**How it showed:** the survivor had missed the end of a complete restore. The command barred the other stores, and then reported an incomplete restore and that nothing was changed.

**Cause:** it compared the start of the history with the restore's timestamp, and its own fence starts a history.

**Fix:** the coordinators keep the timestamp of the last restore that imported every chunk. An error after the fence says that the stores are barred.

**Test:** `TestSalvageContinuesAfterItsFenceIfSurvivorMissedTheEndOfARestore`.

**Cost:** none.
