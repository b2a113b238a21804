# The lag reads zero after a reboot of all coordinators

**Who found it:** a model testing reboots.

**How it showed:** `lag_ms` was 0 for 8 s with a page pending.

**Cause:** a new timeline starts ahead of the clock. Until the clock arrives, timestamps only count, so their difference measures no time. A backward step of the clock does the same.

**Fix:** the true lag is recorded nowhere, so it is reported as unknown: `/v1/status` has `lag_is_lower_bound`, and `status` prints `lag unknown`. The time since the timeline began was rejected as an estimate, since it would show an hour of lag after a step of an hour. The freshness metric still reads too low meanwhile, as the manual says.

**Test:** `TestLagIsLowerBoundWhileTimestampsAreAheadOfTheClock`.

**Cost:** none.
