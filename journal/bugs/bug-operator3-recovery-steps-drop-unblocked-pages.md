# The steps after a loss left unblocked pages missing

**Who found it:** a model testing the operator's tools.

**How it showed:** the surviving copy had missed an `unblock`. After all steps of the runbook, a page that was ingested since then was missing, and every command had exited with 0.

**Cause:** the runbook repeated `unblock` after the ingest, which had skipped the page. The steps after a restore or an accepted loss did not mention blocks at all.

**Fix:** one procedure serves all three cases, and repeats the blocks first.

**Test:** `TestReplayProcedureRepeatsBlocksBeforeIngest`.

**Cost:** none.
