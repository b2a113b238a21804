# A lease that another covered was lost at a failover

**Who found it:** a model reading the code. A model testing placement showed it on real processes as `placement-confirmed-lease-lost-at-failover`.

**How it showed:** a lease of 10 minutes was taken after one of an hour on the same snapshot. The coordinator restarted, the longer lease was released, and the snapshot was collected within 80 s.

**Cause:** a lease that any stored one covered was stored only at the next tick, up to 5 s later. But the holder of the covering lease can release it.

**Fix:** only a stored lease with the same ID covers a request, or the term's summary, which no holder can release.

**Test:** `TestLeaseOutlivesCoordinatorLeaderAndReleaseOfLongerLease` failed without the fix.

**Cost:** each new lease takes a log entry of the coordinators, unless so many exist that the summary covers it. That was not measured.
