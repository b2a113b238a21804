# A rolling restart that took a gateway before the coordinators ended long listings

**Found by** a model checking client histories.

**Symptom.** The next page got 410, 35 s after the last.

**Cause.** The lease of a cursor was only in the leading coordinator's memory, and its gateway no longer renewed it.

**Fix.** The collector's replicated state has the oldest timestamp and the last expiry of all leases. A new leader takes that pair as one pin.

**Tests.** `TestSnapshotLeaseOutlivesCoordinatorLeader`.

**Cost.** A log entry for a lease that the stored pair does not cover, at most about one in 5 s for a steady cursor. After a failover, the oldest lease lasts as long as the last.
