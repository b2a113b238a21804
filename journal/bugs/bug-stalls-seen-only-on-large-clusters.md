# Stalls that have no test

**Who found them:** benchmarks, and a model reading their records. All count as open, and have a row in the known issues. None was run again for this entry, and no further fix was tried.

| Symptom | Cause | Why there is no test |
|---|---|---|
| After a zone's outage, 30 stores [stayed at half the rate](../measurements/separate-machines.md). | Two stores of a hot copyset were marked slow, so the third led all its shards. Two fixes followed, but no run has shown that they cope with this trigger. | It needs saturated CPUs, which virtual time lacks. Two attempts at 300 changes a second did not reproduce it. |
| Indexing [lagged by 34 to 110 s](../measurements/growth.md) three times without a fault. | Unknown. The machine's load average was 70 to 250 on 16 cores. | There is no known trigger. |
| The balancer sent 500 move requests a second to 24 overloaded stores. | From reading: `Router.Call` repeats a `PENDING` move with a backoff of at most 100 ms, so about 50 pending moves would give that rate. | No delay has been attributed to these requests. |
| A partition between two zones stopped indexing for 46 s on 61 stores. | Not examined. | It was seen only at that size. |
| The shards of a table that was split in advance stayed on three stores for minutes. | From reading: the balancer accepts a forecast only in a nearly empty, idle cluster, and otherwise waits for measured load. | None was attempted. |
| An even group of coordinators [can stay without a leader](../decisions/even-coordinator-groups.md) after its leader resumes from a VM snapshot. | That leader appends entries before it learns what it has forgotten. This follows from the design, and was not observed. | The test cluster cannot resume a running node from a copy of its memory. |
| Three of 400 stores [hung under lock checks](bug-stores-hang-under-lock-checks.md). | Probably an overload by unbounded checks. On nine stores, a build without the bound stalled for 70 s, and v0.4.0 did not. | The bound has one, `TestStoreBoundsItsUnansweredLockChecks`. The hang needs saturated CPUs. |
