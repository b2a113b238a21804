# A feed's checkpoint at a whole millisecond survives a rollback

**Who found it:** a model testing the last fixes.

**How it showed:** a consumer computed `until` from a time. After a rollback of all directories, that checkpoint got 200 as `since`. The consumer had a count of 110, and the index 10.

**Cause:** the first and last timestamp of each millisecond are accepted without a check, so that programs can compute timestamps.

**Open,** as `rollback-accepts-boundary-checkpoint`. No fix was implemented. The coordinators could record such an `until`, and refuse an unrecorded `since` between two epochs. But an ordinary outage leaves the same gap, so that would refuse a valid `since` that a program has computed, or has stored under an earlier release.

**Test:** `TestLostCheckpointAtMillisecondBoundaryIsRefused`, marked as expected to fail.
