# While the oracle is ahead of its clock, a rollback accepts later snapshots

**Who found it:** a model testing the last fixes.

**How it showed:** the coordinators' clocks stepped back by 120 s before a copy of all directories. After the rollback, a snapshot from 90 s after the copy got 200, with a count of 10 instead of 110. So did one from 8 s after a copy that followed a rebuild of the coordinators.

**Cause:** the copy accepts each ordinary timestamp up to its committed ceiling. While the clock is behind, timestamps advance by only 1 ms for 64 allocations, so they stay below that ceiling.

**Open,** as `rollback-window-grows-while-oracle-is-ahead`. No fix was implemented. The oracle could advance by a fraction of the monotonic clock, but that changes every allocation after a clock step, and too little time was left to test it.

**Test:** `TestLostSnapshotIsRefusedWhileOracleIsAheadOfClock`, marked as expected to fail.
