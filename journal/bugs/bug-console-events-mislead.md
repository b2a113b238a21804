# The events page hid a peak and matched wrong shards

**Found by** a model trying the console.

**Symptom.** "Greatest lag" was that of the last minute. A slow browser clock emptied the plot. "shard 6" missed "shard 10, 6", and "shard 1" matched shard 10. Errors stayed after their cause.

**Cause.** The legend showed the newest sample, the range used the browser's clock, the filter was a substring, and a failed query was never repeated.

**Fix.** The legend shows the peak, the range uses the gateway's clock, a shard filter matches whole numbers, and a query that failed transiently is repeated with the next sample.

**Tests.** `TestConsoleEventsShowPeakAndMatchWholeNumbers`, `TestConsoleRepeatsFailedQuery`.
