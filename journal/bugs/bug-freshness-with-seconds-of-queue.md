# Freshness stays above 2 s behind a queue of seconds

**Who found it:** a model [measuring slow links](../decisions/partial-partitions.md#a-queue-of-seconds). In two runs, p99 freshness rose again after the slow store had lost its leaders. The cause was not found.

**It no longer shows.** Six stores ran `bench burst --rate 2500 --query-rate 200 --preload 20000`. One was behind a router namespace with `tbf rate 20mbit latency 2s` each way, and TCP used CUBIC. Shaping on loopback with BBR built a queue of only 0.1 s.

| Load after the cap | Peak p99 freshness | Changes over 2 s were scheduled at | All were visible at |
|---|---|---|---|
| 70 s | 13.7 s | 0 to 5 s | 15.1 s |
| 32 s, not verified | 6.1 s | 0 to 5 s | 6.7 s |
| 32 s, not verified | 7.9 s | 0 to 6 s, and 8 to 10 s | 11.3 s |

Times count from the start of the load, which was within a few seconds of the cap. Freshness then stayed under 2 s. In the first run the queue held 1 to 2 s throughout. Four runs at a load average of 260 were discarded, since the cluster could not sustain the rate. Which change ended the bug, if it was not the machine's load, is unknown.

**A failed attempt** to shorten the takeover: a store that is found slow told its clients to end their streams, so that queued requests would go to the new leaders at once. Two runs beside the last two above peaked at 7.5 and 7.6 s. It was not kept.

**Test:** `TestClusterStaysFreshAfterTakeoverFromStoreWithSecondsOfQueue` adds 2 s of delay, without a limit on bandwidth, and requires a freshness of 2 s from 17 s to 2 minutes.
