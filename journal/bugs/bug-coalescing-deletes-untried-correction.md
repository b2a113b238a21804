# Coalescing made a quarantined row's correction look tried

**Who found it:** a model reading the code. It was shown in a test, not on real processes.

**How it showed:** a row was quarantined by three failed versions, and was then corrected and written many more times. Its `UntriedTimestamp` became that of the last write, and `ProcessedExceptQuarantined` with it. So `Wait` through the correction would return `BlockedError`, although no run had seen it.

**Cause:** coalescing kept only the oldest and the newest notification of a row.

**Fix:** a blocked row also keeps its oldest notification that no failed run has seen. A spill of a row with a reserved step uses the same list.

**Test:** `TestCoalescingKeepsOldestUntriedVersionOfQuarantinedRow` failed without the fix.

**Cost:** a third notification for such a row, until its next run.
