# Stalls that only large clusters showed

**Who found them:** benchmarks, and a model reading their records. The supposed cause of each was later forced at a smaller size. The original runs were not repeated.

| Symptom | How its cause was forced | Verdict |
|---|---|---|
| After a zone's outage, 30 stores [stayed at half the rate](../measurements/separate-machines.md), because two stores of a hot copyset were marked slow. | `TestTwoDelayedStoresOfCopysetKeepSharingItsLeaders` delays the fsyncs of two such stores by 60 ms, in virtual time. | Fixed by 7aa50ce7. The test fails without that rule. If both stores are severely delayed, the third still leads for them, by design. |
| Indexing [lagged by 34 to 110 s](../measurements/growth.md) without a fault, at a load average of 70 to 250 on 16 cores. | Signals took over 95% of the time from nodes for 40 s, on six local stores at 500 changes a second. Each case ran once, and passed `verify`. | With all nodes starved, the lag reached 45 s, and was under 1 s within 20 s of the end: no state outlasts the overload. One starved store caused 3.1 s, once. One starved worker showed [a bug](bug-slow-worker-delays-indexing.md). |
| The balancer sent 500 move requests a second. | A move stays pending for 50 s. | [Fixed](bug-balancer-floods-pending-moves.md) |
| A partition between two zones stopped indexing for 46 s on 61 stores. | `TestIndexingContinuesWhileTwoZonesArePartitioned` cuts each pair of three zones, which have a worker and a coordinator each. Every transaction writes to all shards of a table. | Not reproduced. Peak freshness in virtual time was 5.2 s on its six stores, and 6.2 s in one run with 61. Virtual time does not charge for the CPU of the tunnels. |
| The shards of a table that was split in advance stayed on three stores. | The simulator of the planner, and local nodes | [Fixed](bug-presplit-table-stays-on-one-copyset.md) |
| Three of 400 stores [hung under lock checks](bug-stores-hang-under-lock-checks.md). | 600 locks whose checks take 10 ms each | The bound on the checks prevents it. |

This one was not forced:

| Symptom | Cause | Why |
|---|---|---|
| An even group of coordinators [can stay without a leader](../decisions/even-coordinator-groups.md) after its leader resumes from a VM snapshot. | That leader appends entries before it learns what it has forgotten. This follows from the design, and was not observed. | The test cluster cannot resume a running node from a copy of its memory. |
