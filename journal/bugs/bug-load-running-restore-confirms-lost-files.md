# A running restore opens a replaced or rolled-back cluster without its files

**Who found it:** a model testing initial loads and restores.

**How it showed:** all nodes stopped during `restore --partition 2/2`, and returned empty or on old copies. Both commands exited with 0, and up to 57% of the pages were missing.

**Cause:** a request named only the backup, which every attempt shares.

**Fix:** restores and initial loads share `admin.RunImportStep`. Each request carries an attempt: the import's timestamp and a commit checkpoint. The gateway checks it in one timeline, and the shards and `StartHistory` apply the step only in that timeline. A restore's chunks have no checkpoint of their own, so after any new timeline it lists its receipts again. The end of an import rejects all earlier tokens; the attempt's timestamp then identifies the import.

**Test:** `TestRestoreFailsInAReplacedCluster`, `TestRestoreFailsIfARollbackHasLostItsFiles`, `TestRestoreContinuesAfterARebootOfAllNodes` and `TestImportStepHasNoEffectInALaterTimeline`.

**Cost:** one write at the coordinators for each listing of receipts and each poll of a load. The protection needs the command, the gateway and the stores of this release.

**Rejected:** comparing the import's timestamp in the shards. Concurrent calls of `BeginRestore` give them different ones, and a rollback keeps it. A query parameter for the attempt would be refused by an earlier gateway, so it is a header.
