# A store that is briefly delayed idles healthy workers for 5 minutes

**Who found it:** a model, as a lead from [an earlier fix](bug-links2-slow-worker-keeps-all-stores.md).

**How it showed:** in a simulation of the assignments, a worker that had reported a delayed store still stood by beside an overloaded one after the delay had ended.

**Cause:** a delayed store was reported as unreachable, which excludes a worker for 5 minutes, since an idle worker cannot see such a fault end. It does see a delay end, as it goes on probing.

**Fix:** the worker says which of those stores are only delayed. If all are, the exclusion ends 15 s after the last such report.

**Test:** `TestExclusionEndsSoonAfterLastReportOfFault`. [A later fix](bug-brief-cut-excludes-worker.md) treats every fault in this way.

**Cost:** a worker whose own traffic causes the delay can be tried again every 15 s, if the others are overloaded.
