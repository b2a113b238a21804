# While the oracle is ahead of its clock, a rollback accepts later snapshots

**Who found it:** a model testing the last fixes.

**How it showed:** the coordinators' clocks stepped back by 120 s before a copy of all directories. After the rollback, a snapshot from 90 s after the copy got 200, with a count of 10 instead of 110. So did one from 8 s after a copy that followed a rebuild of the coordinators.

**Cause:** the copy accepts each ordinary timestamp up to its committed ceiling. While the clock is behind, timestamps advance by only 1 ms for 64 allocations, so they stay below that ceiling.

**Fix:** while the clock is more than 10 ms behind the timestamps, they advance at half the rate of the monotonic clock. They then pass any ceiling within 2 s. A first version did so with any clock, which moved the timestamps ahead of the constant clock of `TestRebuiltOracleStartsAboveTimestampsOfClockThatWasAhead`.

**Test:** `TestLostSnapshotIsRefusedWhileOracleIsAheadOfClock`.

**Cost:** the clock needs twice as long to catch up with the timestamps, and the oracle goes on committing ceilings meanwhile. The remaining 2 s are part of `rollback-accepts-snapshot-near-copy`.
