# `recover-shards` hung during the rebuild of a cluster that had been restored or rebuilt before

**Found by** a model testing the fixes of membership. The command barred the lost stores and then timed out, and the rebuild never ended. 997f42e did not have the bug.

**Cause.** A process that learns of a history from a store sends no further request until the coordinators report that history, with its fences. A rebuilding group reports none until the shards are recovered.

**Fix.** The three requests of a recovery are exempt from the wait. They belong to no transaction, and the command reads the directory itself. Reporting the stores' greatest history instead would release transactions too, while the directory may still lack fences.

**Test.** `TestRecoveryDuringRebuildEndsInLaterHistory`.

**Cost.** None.
