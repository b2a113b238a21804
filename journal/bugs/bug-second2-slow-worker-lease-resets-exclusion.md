# An expired lease resets the exclusion of a worker on a delayed link

**Who found it:** a model testing [an earlier fix](bug-links2-slow-worker-keeps-all-stores.md).

**How it showed:** with a round trip of 1.1 to 1.3 s at the active worker, `wait` took a median of 8.4 to 9.8 s beside a healthy worker, which gained and lost the stores about 40 times in a run.

**Cause:** an exclusion needs reports of a fault that span the lease of 1.25 s. This worker's calls were further apart than that, so the coordinator removed it between them, with the time of its first report. Each call created it anew, and took its stores back.

**Fix:** the coordinator keeps the exclusion state of an expired worker by its ID, for at least 5 minutes. Excluding a worker at its first report was not built: the report does not tell a delayed store from one that has just died.

**Test:** `TestWorkerWhoseCallsOutlastItsLeaseIsExcluded`, at 1.1, 1.6 and 2.2 s. On real processes at 1.1 and 1.25 s, `wait` took at most 0.4 s.

**Cost:** one record in the coordinator's memory for each such worker. A new leader of the coordinators starts without them, and needs two reports again.
