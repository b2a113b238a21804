# A backward clock step throttled the oracle

**Who found it:** a model that read the oracle's epochs. A test confirmed it.

**How it showed:** with the clock behind, allocations waited for a commit of the ceiling after every 640 timestamps.

**Cause:** the ceiling was then 10 ms ahead of the timestamps, and only the clock began a raise in the background. With a range of 64 counters, 10 ms no longer last.

**Fix:** the margin grows with the term's progress, up to 500 ms, and a raise begins in the background when half of it is used. It is small in a new term and near the timestamp limit, since each election skips it.

**Test:** `TestOracleIsNotThrottledAfterBackwardClockStep`.

**Cost:** while the clock is behind, an election skips up to 500 ms of timestamps instead of 10.
