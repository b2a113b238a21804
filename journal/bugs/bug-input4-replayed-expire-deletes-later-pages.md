# The steps after a loss expired pages that were ingested later

**Who found it:** a model testing the new procedure.

**How it showed:** an old archive had been ingested after an `expire`. After a restore and the runbook's steps its pages were deleted, and another ingest did not bring them back.

**Cause:** [the procedure](bug-operator3-recovery-steps-drop-unblocked-pages.md) repeated each `expire` after all ingests.

**Fix:** it repeats both in their original order, and leaves `expire` out if that is unknown.

**Test:** `TestReplayProcedureRepeatsBlocksBeforeIngest`.

**Cost:** none.
