# A store whose clock was behind made `events` record a false lag

**Found by** a model testing the fixes of the coordinators.

**Symptom.** After one store's clock stepped back by an hour, `events` had a lag of an hour, although each change was indexed within a second.

**Cause.** To measure the lag while timestamps are ahead of the clock, the store replaced each reported watermark by a time of its own clock. The coordinator subtracted that from its own.

**Fix.** Stores report the watermark itself again. The coordinator keeps its own history of when each watermark was first reported.

**Tests.** `TestStoreWhoseClockIsBehindRecordsNoLag`, `TestLagIsMeasuredWhileTimestampsAreAheadOfClock`.

**Cost.** While timestamps are ahead of the clock, a new leader of the coordinators counts a lag only from its election.
