# A rebuild never ended if its count included barred stores

**Found by** a model testing the fixes of the rebuild. It counted every store with data, as the runbook says. Two were barred and exited, and the rebuild reported 3 of 5 for ever.

**Cause.** The survey counted only stores that are not lost, and a barred store is marked lost.

**Fix.** A barred store counts once the leader has refused its heartbeat. Leaving barred stores out of the count is no alternative: they could reach it alone, before any store knows of the bar. The message of the wait now also says how to lower a count that is too high.

**Test.** `TestRebuildCountsBarredStores`.

**Cost.** Only that leader remembers the refusal. After an election during the rebuild, the barred stores must be started again, and the message says so. In exchange, an operator who deletes their directories and restarts the coordinators with a lower count does not have them counted.
