# The freshness metric read too low after a reboot of all coordinators

**Who found it:** a model testing reboots.

**How it showed:** `cutwater_observer_watermark_age_seconds` was 0 while a change was pending. The lag events had the same error.

**Cause:** the age was the store's clock minus the watermark's time part. A new timeline starts up to 15 s ahead of the clock, and a backward step of the clock has the same effect for its whole length.

**Fix:** at each heartbeat, a store records its greatest timestamp with its monotonic clock. A watermark is at least as old as the first sample that has reached it. The commits of followers count, so a new leader knows the age of the changes that it inherits. The metric and the watermarks of heartbeats use that estimate.

Reporting NaN was rejected: `max` in PromQL ignores it, and the alert would stay silent for an hour after a step of an hour.

**Test:** `TestFreshnessMetricMeasuresLagWhileTimestampsAreAheadOfClock` read 0 s instead of 3 s without the fix, after a reboot and after a clock step.

**Cost:** 512 samples in each store. While timestamps are ahead, the estimate has the resolution of a heartbeat, and omits the time before the store's process started.
