# Seconds of queue on a leader's link delay the views

**Found by** a model [measuring slow links](bug-freshness-with-seconds-of-queue.md): p99 freshness peaked at 6 to 14 s on real processes.

**Test.** `TestClusterIsFreshSoonAfterLeaderGetsSecondsOfQueue` raises the delay of a leader's links to 2 s each way within 2 s of virtual time. It requires that no change exceeds its timeout of 2 s later than 5 s after the start, as with a cut link. It does not limit the bandwidth.

**Cause,** from the code. The leader's messages keep arriving, so its followers start no election. They take over only after the coordinator has found the store slow, from delays that the stores report in heartbeats and that must persist for 1 s. A request that is already on its way to that store takes a round trip of 4 s.

| Attempt | Last timeout, in five runs of the test |
|---|---|
| None | 7.8, 8.9, 9.1, 9.1 and 9.1 s |
| `slowLinkDuration` and `slowDuration` are zero, so one report suffices | 5.7, 5.7, 8.2, 8.2 and 8.2 s |

Without the attempt, 31 further runs ranged from 6.8 to 12.1 s. The attempt was not kept: it misses the limit, and one stall of 100 ms could take all leaders from a healthy store for 30 s. [Ending the clients' streams](bug-freshness-with-seconds-of-queue.md) had failed earlier.

**Fix,** in two parts.

| Change | Runs within the limit |
|---|---|
| A new leader [announces itself](../decisions/failover-time.md), and clients repeat their pending requests there. | 3 of 11 |
| Also, the coordinator compares the interval between two heartbeats with the difference of their uptimes. | 86 of 86 |

The test's few appends had shown no delay, so the store was found only by the round trip of a heartbeat, which the next one reports. The comparison needs neither that nor synchronized clocks. One late heartbeat makes no store slow, since the next replaces it within 0.6 s. The fix was not run on real processes with a limited bandwidth.
