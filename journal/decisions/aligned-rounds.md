# A shorter observer round, and aligned rounds

## The problem

On 24 stores at 20,000 changes a second, `5ddd1e8` spent 1,114 µs a change in the stores, against about 400 on three stores. Its profile:

| Part | Share |
|---|---|
| gRPC's readers and writers | 22% |
| Apply | 15% |
| Raft log; of that `fdatasync` | 14%; 7% |
| Reads | 11% |
| Go's scheduler | 9% |
| Raft loop | 7% |
| Flushes | 6% |

About half is paid by the message, the fsync or the wake-up. Each worker and gateway paced itself, so their requests reached a store at unrelated times, and each had its own entry, append and fsync.

## Where to align

| Option | Verdict |
|---|---|
| Clients begin each phase at a fixed offset in the round | Not built. Their requests still arrive over tens of milliseconds, so the store would have to gather them anyway. |
| One instant a round for all phases, pipelined | Not built. For the same freshness it has over twice the transactions and gateway messages, by count, and a worker's transactions overlap and conflict. |
| **Stores hold paced writes until the next of six ticks** | Kept. Only ingest and the claim have a phase. Late work takes the next tick, and needs no rule of its own. |

The schedule has no feedback: its period follows from the number of stores. Nodes that measured their own latency would disagree on the period, and so lose the alignment. There is no flag for the freshness target.

## The round

| Step | Before | Now |
|---|---|---|
| Read the pages | A request for each shard, each with a ReadIndex | The claim returns them. The transactions of a round have consecutive start timestamps, so they share its snapshot. |
| Stable round | Every 100 ms, with a call to the oracle | The claim's timestamp and one probe, which also confirms its reads |
| Clear notifications | An entry of their own | In the entry of the commit; rollups too |
| Visibility | The next stable round | At apply: an applied commit timestamp needs no confirmation |

Progress is still asked by shard. With three shards a store those requests share one message, and they are not on a change's path. Heartbeat probes do not ride on appends; they are about 13 of a store's 210 messages a second on 400 stores.

## Gains

Three stores, `a03b7bb` against `ea3f7eb`, before ingest was paced: `bench --rate 10000 --duration 15s --preload 20000`, alternating on an idle 32-core VM, all verified.

| | Before | After |
|---|---|---|
| Changes per CPU-second | 1,547 (the VM's first run), 1,989, 2,022 | 2,162, 2,010, 2,058 |
| Stores, µs a change | 449, 326, 320 | 292, 313, 308 |
| Freshness p99, ms | 490, 339, 374 | 378, 375, 381 |

So three stores gain about 3%: every shard there has the same replicas, and their messages coalesced already.

24 four-core stores at 20,000 changes a second. These are single runs on different sets of machines, without `verify`, so they do not separate the steps well. The figures leave out the work after the drain.

| Build | Messages a change | Changes per CPU-second | Freshness p99 |
|---|---|---|---|
| `5ddd1e8` | 2.13 | 744 | 0.88 to 1.9 s |
| `0ca38c4`: these rounds, ingest in one round, partitions | 1.09 | 977 | 1.04 s |
| `e81d596`: also two peers a store | 0.98 | 1,019 | 0.90 s |

A first wrong guess was that the claim's cells would save CPU. They save two messages for each store and round, about 0.1% by count. What they do save is a round trip and a ReadIndex.

## The monitor thread

Go's profiler showed less CPU than the kernel did. `perf` on 400 stores, eight to a machine, found the rest: `runtime.sysmon` was 18 to 28% of a store. It sleeps 20 µs at a time after every wake-up of its process, and a sleep is costly on a virtual machine. Four groups of 12 or 13 machines in one run at 20,000 changes a second, with the timer slack changed while they ran:

| Timer slack | Store CPU per machine, cores | `sysmon` |
|---|---|---|
| 50 µs, the default | 1.32 | 18 to 23% |
| 300 µs | 1.20 | 13 to 14% |
| **1 ms** (kept) | 1.07 | 9 to 10% |
| 3 ms for the monitor thread alone | 1.09 | 6% |

The last needs a privilege. What remains there is the scheduler's sleeps and wake-ups at 25 to 30%, the log at 10%, and gRPC at 15%; apply is 5%. An idle store took 0.065 cores before this change, which on 400 stores is a third of the 83 cores that the target allows in all.
