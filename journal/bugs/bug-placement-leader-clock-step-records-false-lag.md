# A forward step of the leader's clock makes `events` record a false lag

**Found by** a model testing [the fix for the clocks of stores](bug-raft-store-clock-records-false-lag.md). v0.4.0 has it too.

**Symptom.** The clock of the coordinators' leader stepped forward by an hour. `events` recorded a lag of an hour on a healthy store, although each change was indexed within a second.

**Cause.** The lag is the wall time after the step, less the time part of a watermark from before it.

**Fix.** Each heartbeat response has the oracle's last timestamp. A greater one was allocated after the store sent that request, so the store's monotonic clock gives an upper bound of each watermark's lag. The store reports it, and the leader records no more than that. The age of a report is monotonic too. v0.4.0 ignores both fields.

| Option, not built | Drawback |
|---|---|
| The leader keeps that history | It starts empty in each term, and a new leader whose clock is ahead is a step too. |
| The store's history of the timestamps that it has seen | A restarted store sees old timestamps late, so the bound would hide a real lag. |

**Tests.** `TestForwardStepsOfLeaderClockRecordNoLag`, and `TestRecordedLagExcludesForwardStepOfLeaderClock` for a real lag.

**Cost.** A few bytes for each led shard in a heartbeat. At a step, the bound can exceed a short lag by one heartbeat interval, 0.6 s. A watermark from before the store's start has no bound, so a step still adds to that real lag.
