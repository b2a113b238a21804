# A worker without CPU delays indexing

**Who found it:** a model injecting faults.

**How it showed:** the lag reached 22 s while five workers stood by.

**Cause:** the worker still renews its lease and its claims, and the assignment table excludes only workers that are cut off.

**Status:** open. No fix was tried. A slow run does not tell a starved worker from an expensive observer, so a fix needs the worker's scheduling delay, or a second run of late rows.

**Test:** `TestStandbyWorkerTakesOverFromSlowWorker` stands in for the starvation with runs of 20 s. Of ten rows, written one a second, the standby worker processes the last six, and the first four wait.
