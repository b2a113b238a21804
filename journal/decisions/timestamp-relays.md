# Timestamps: direct batching against relays

The target is 400,000 timestamps a second from 1,000 processes, with the leader under 2 cores and p99 at most 20 ms. A process batches its own callers, but 1,000 processes still send 1,000 messages a round, and a message costs the leader 50 to 70 µs. With one caller in each client, `bench oracle` made 154,000 a second on 10.8 cores.

## The designs

| | Commit | How |
|---|---|---|
| Direct | `799cdb3` | The leader merges the requests of all streams into one confirmation, and leaves 50 µs per request between its rounds to bound its CPU. It was also run without that pacing. |
| Relays | `fec05e4`, which removes the pacing | The leader counts its clients and requests, and names stores that merge requests and forward them every 4 ms at most. |

The benchmark changed with them. One caller that waits for each timestamp would need 2.5 ms a request, less than a round trip between virtual machines. So each client now has 32 callers on an open-loop schedule. The 1,000 clients have their own connections and batchers, but share a process on each load machine.

## Results

`bench oracle --duration 9s`, or `12s`, with three stores, on 22 cores of a VM that other jobs kept busy. The load generator alone took 5 to 11 cores. These are all runs during which the load average was below 35. Every run passed its checks of order and uniqueness.

| | Timestamps/s | Leader, cores | Relays, cores | p50, ms | p99, ms |
|---|---|---|---|---|---|
| Direct, paced | 261,487; 285,763 | 1.6; 1.7 | | 687; 558 | 1,080; 871 |
| Direct, not paced | 395,192; 399,552; 391,545; 394,789 | 3.5; 4.1; 1.4; 3.7 | | 23; 9; 73; 21 | 138; 112; 202; 139 |
| Relays | 392,567; 395,506; 395,711; 390,172 | 0.37; 0.42; 0.32; 0.33 | 5.0; 5.2; 5.0; 4.2 | 14; 15; 13; 23 | 162; 207; 185; 185 |

On 48 two-core stores on separate machines, with four load machines and a `verify` running beside it, one run with relays made 398,009 a second at p99 69 ms, with the leader at 0.52 cores.

**Relays won.** The direct leader's CPU is its message rate times a constant, so it stays under 2 cores only at a latency of 70 ms or more. Relays cost more CPU in total, but it is spread over the stores, and the leader's share does not grow with the clients. Below 64 active clients or 2,000 requests a second no relay is named, so a small cluster pays no hop.

**The latency target is not met** by either design.

## Where the latency comes from

**On one machine it was the load generator.** Its 1,000 clients and 32,000 callers share a heap, and `gctrace` showed mark phases of 127 to 343 ms that took most of the CPU. Since `39e81c2` it defers collections. On three quiet 8-core VMs, with 1,000 clients at 30,000 a second, p99 was 210, 33 and 140 ms before, and 18, 33 and 54 ms after.

At 400,000 a second such a VM is saturated: the generator takes 4.1 to 4.5 cores, and three relays 2.1. It made 233,000 to 367,000 a second. The generator's profile is channel operations and the scheduler (a third), system calls (12%), allocation (8%), and dialing (6%), because clients that are themselves overloaded take their relay for slow. One batch in flight, or 8 or 12 ms between a client's requests, made 286,000, 334,000 and 325,000, within that noise.

**On separate machines it is the network and the two batchers.** With ten load machines and 24 relays, p50 was 12 ms and p99 31 ms. Three round trips (client, relay, quorum) of 2.5 ms, half of the client's 6 ms and half of the relay's 4 ms add up to 12.5 ms. With both waits in full that is 17.5 ms, before any jitter, and some relays had 6 to 15% steal time. A direct request had p50 4.7 and p99 8 ms. With round trips of 0.2 ms the same sum is about 11 ms; that was not measured.

Waits of 3 and 2 ms, with three confirmations in flight at the leader, gave p50 20.5 and p99 54 ms against 19.6 and 73 ms, in one pair on smaller machines where a direct request had p99 25 ms. That showed nothing, and was not kept.

## Failures

1,000 clients at 10,000 a second, with relays. The longest sampled wait for a timestamp, on a busy machine:

| Fault | Wait, ms |
|---|---|
| A relay is killed | 88; 500 |
| A relay is paused | 688; 327 |
| The leader is killed | 1,571 |
| The leader is paused | 1,598; 1,677 |

The rows of the leader are from `db66c14`, and those of a relay from just before it.

## Mistakes

- **A fixed relay timeout caused reconnection storms.** With a load average above 50, relays missed the 200 ms, so clients asked the leader and dialed another relay, which added load. The leader then made 4,400 to 7,000 writes a second. With a timeout that doubles at each move in a row (`69b216b`) it made 1,000 to 1,100 under a similar load.
- **A paused leader cost 2.2 and 2.9 s.** Each of a client's three streams stayed open to it, and waited 1.5 s. Since `db66c14` a stream follows the router's guess at the leader, the first attempts time out after 0.5 s, and only one batch polls during an election.
- **Three batches in flight hurt the direct design**, since they triple its messages: 99,000 a second against 131,000 with one, in single runs with 16 and 32 callers. Its figures above use one.

## Not settled

A client starts a second and third batch once the last has been in flight for 6 ms. On a fake clock with a 12 ms round trip, that cuts the longest wait from 24 to 18 ms and doubles the messages (`TestBatcherBoundsLatencyAndBatchCount`). On a saturated machine the extra messages may cost more than that gains. Local runs were too noisy to tell, and the kernel had no `netem` to add a delay.

A transport cheaper than gRPC was not built. It would not remove the cost of a packet between virtual machines.
