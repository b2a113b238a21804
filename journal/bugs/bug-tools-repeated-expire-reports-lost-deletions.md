# A repeated `expire` reports deletions that a recovery lost

**Who found it:** a model testing the operator's tools.

**How it showed:** after `recover-shards`, the same `--run-id` reported 50 deletions and left the pages live.

**Cause:** the record of a run was not bound to the history.

**Fix:** a record from before the start of the history is refused, with the advice to use a new run ID from the first page.

**Test:** `TestJobsOfEarlierHistoryAreRefused`.

**Cost:** a run that a recovery interrupts scans the table again.
