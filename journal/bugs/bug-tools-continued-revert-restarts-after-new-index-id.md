# A revert begins again after the index ID has changed

**Who found it:** a model testing the operator's tools.

**How it showed:** after a rebuild of the coordinators, the command that should continue a revert revoked the later good crawls.

**Cause:** the job's name includes the index ID, so its record was not found.

**Fix:** before it begins, a job looks for its record under each recorded ID, and refuses without `--restart`. The name stays, so gateways of v0.4.0 share the records.

**Test:** `TestJobsOfEarlierHistoryAreRefused`.

**Cost:** one read for each earlier ID when a revert begins.
