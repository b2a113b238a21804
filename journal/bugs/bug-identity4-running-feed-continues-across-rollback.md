# A running feed continued across a rollback

**Who found it:** a model testing the oracle's epochs. It suspected the export and the ingest, and tests confirmed both.

**How it showed:** coordinators and stores rebooted on a copy while a gateway ran. `watch` went on, with a count of 110 at a checkpoint where the index had 10.

**Cause:** a request checked its timestamps once, at its start. Its later calls are retried, and continued on the copy.

**Fix:** a feed checks both ends of each batch before the checkpoint line. An export's file and a backup's chunk check the snapshot after their last read. An ingest with `create_checkpoint` gets 503 if the oracle's term changed while it ran. Checking its commit timestamps would not do, since those below the copy's ceiling pass.

**Tests:** `TestRunningFeedEndsAfterUndetectedRollback`, `TestRunningExportFailsAfterUndetectedRollback`, `TestIngestCheckpointDoesNotCoverCommitsOfEarlierTerm`.

**Cost:** up to three more calls to the coordinators for each batch, and two for each file or chunk, whose end waits while they have no leader. `ingest --checkpoint` repeats the requests that an election overlaps.

**Not covered:** queries, which have [their own fix](bug-surviving-gateway-accepts-lost-snapshot.md).
