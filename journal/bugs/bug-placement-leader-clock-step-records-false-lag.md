# A forward step of the leader's clock makes `events` record a false lag

**Found by** a model testing [the fix for the clocks of stores](bug-raft-store-clock-records-false-lag.md). v0.4.0 has it too.

**Symptom.** The clock of the coordinators' leader stepped forward by an hour. `events` recorded a lag of an hour on a healthy store, although each change was indexed within a second.

**Cause.** The lag is the wall time after the step, less the time part of a watermark from before it.

**Status.** Open, as `leader-clock-step-records-false-lag`. No fix was tried. The monotonic time since the oracle's last timestamp below the watermark would bound the lag; the history of watermarks cannot, since each is reported late.

**Test.** `TestForwardStepsOfLeaderClockRecordNoLag` is expected to fail.
