# One slow commit stopped the timestamps while the oracle was ahead of its clock

**Who found it:** a model testing the fixes for rollbacks.

**How it showed:** after a backward clock step and 2 s of slow fsyncs, timestamps advanced by 8 ms in 30 s. After a rollback, a snapshot from 30 s after the copy was accepted.

**Cause:** while commits are slow, timestamps stay half a window below the ceiling. Only the clock started a raise of the ceiling, and only a raise ends that state.

**Fix:** in that state the ceiling follows the floor too.

**Test:** `TestTimestampsAheadOfClockAdvanceAfterSlowCommit` in `test/replication`.

**Cost:** none.
