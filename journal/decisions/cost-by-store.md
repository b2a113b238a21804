# The cost that grows with the stores

## Problem

400 stores took about 2 ms and 7.7 messages for a change, and 30 stores 0.6 ms and 0.8. The profiles were flat: system calls 27%, the scheduler 15%, the log 13%. So a throwaway build counted every message by its content, and every log batch and fsync.

## Counts on 400 stores

100 four-core VMs on an overlay network, 1,008 workers, six gateways and 50,000 changes a second. These are 15 s without a fault, for each store and second, with both directions added. The floor is for full batches on ten workers, one message for each of their phases, and one log batch for each tick that has work.

| | Measured | Floor | Cause of the difference |
|---|---|---|---|
| Prewrites and resolutions | 390 | 90 | 35 link workers stayed active after a backlog, with 650 rows in a batch. Each transaction had messages of its own. |
| Appends and acknowledgements | 137 | 53 | 32 log batches instead of 13, since half of the ingest batches and 8% of the transactions were unpaced |
| Empty appends, heartbeats, probes | 64 | 13 | Raft answers each probe that overtakes a commit with an empty append. |
| Registry calls, with their relays | 81 | 40 | One for each log batch |
| Keep-alives | 59 | 2 | One every 400 ms on each stream with a pending request, whatever else it had carried |
| Polls of the progress | 50 | 15 | Each gateway asked all stores for a few large pages. The benchmark's own status requests are about 20. |
| Timestamps, with their relays | 48 | 40 | One for each conditional write |
| Conditional writes | 32 | 16 | A gateway's round exceeded its batch of 8 MiB. |
| Queries and the rest | 57 | 50 | |
| **All messages** | **918** | **about 320** | |
| fsyncs | 85 | 13 | Each store synced its own entries, and then those of each peer. |
| CPU of a store, ms | 218 | | |

On that network a message also costs latency: a prewrite took 321 ms at the median, and a decision 169 ms.

Two more costs did not depend on the load. 961 standby workers used 5.0 cores, or 100 µs a change, mostly in eleven wake-ups a second. And the coordinators' leader used 0.8 cores on an idle cluster, a third of it in the HTTP/2 of heartbeats and assignments.

## Changes

One machine, `bench --stores 24 --rate 3000 --query-rate 60`, which gives each store the load of the 400. The counts are for each store and second, from single runs. The machine was shared, so its CPU times are left out where they differ by less than its noise.

| Commit | Change | By itself |
|---|---|---|
| 6727fa21 | A keep-alive only after 400 ms of silence | 6.6 to 1.0–2.1 messages |
| 49f31cf8 | No empty append while the last one is in flight or awaits the registry | 20 to under 0.3, and as many acknowledgements |
| 3e41d6e4 | A client holds small paced writes until half a tick before the next | A worker's write messages, 41 to 12 |
| d849bea9 | Request batches carry the sender's last timestamp, and one confirmation serves all earlier ones | Probes 75 to 43; reads of the registry 17.5 to 10.0 |
| e9f5c2cf | A store defers its paced log write, by 3 ms at most, until its peers' entries have arrived | 45 to 36 fsyncs |
| | All of these | 562 to 444 messages |

The two holds, 3e41d6e4 and e9f5c2cf, were also compared on 12 stores, in two pairs of simultaneous runs with the cores exchanged. The stores took 167 and 164 ms of CPU a second with them, and 171 and 160 without. So **on loopback they save no measurable CPU time**, and they added 25 to 29 ms to the median freshness. They stay for the networks and disks on which a message or an fsync is the limit. A write in the last quarter of a tick was then made to leave at once; that was not measured again.

These act only on larger clusters, or under faults. None was measured alone:

- A write to 64 or more shards is always paced, and so is a full ingest batch (5f3e1a6d, 1375e3e4).
- A gateway whose expansion window is mostly free polls 400 stores every 1.6 s instead of 0.25 s (1375e3e4).
- A store asks about an old lock again only when its primary can expire, which is after 1.5 to 2 s instead of 0.5 s (26f8a1ef). While one store stalls all transactions, each other one asks about each of them.
- A gap in the coordinators' shard map causes 50 lookups of 16 shards a second in a process (023f83f5). Before, each retry fetched 256 shards, which was 44% of the gateways' CPU time during a layout.
- The repeated splits of workers that open a new index no longer wait in turn (687488a7).
- Heartbeats and assignments keep their calls open (9e111a98), and standby workers poll every 4 s on 400 stores.

## What lost

| Option | Result |
|---|---|
| Dropping Raft's heartbeats to a follower that has just acknowledged | 18 to 0 messages on an overloaded machine, but only 4 otherwise. A lost append was then repeated after two intervals instead of one. |
| `GOMAXPROCS=1` in every process | Stores 116 to 100 ms of CPU a second, in one pair of runs. A cold read or a flush would hold the only core, so it was not kept. It shows that cheaper handoffs can save at most 14%. |
| A read's confirmation also confirms the store's other leaders, once a tick | 16 stores, one simultaneous pair: 12.7 to 8.3 confirmations and 548 to 524 messages, at the same CPU time |
| Three ticks a round instead of six | Not built. It would halve the log batches, and add up to 150 ms to a freshness that misses its target. |
| Responses to resolutions that wait for the stream's next message | Not built. The next one follows after 410 ms on 400 stores, and a keep-alive is due after 400. |
| Relays that merge the workers' requests to a group of stores | Not built. They would double the bytes, and add a hop to each phase. |
| Busy stores propose at multiples of 4 ms of the wall clock, and send responses 0.5 ms apart | `small-transactions`, two alternating pairs: 40% fewer messages and half the stores' fsyncs, but 4,582 and 4,460 per CPU-second against 4,638 and 4,604, and 17% fewer transactions. In two simultaneous pairs it gained 0 and 8%, and the spacing of responses alone -5 and 7%; the two sets of cores differ by about 5%. |

## The result on 400 stores

5133c87d has these changes, and also faster merges of workers and other work on placement, so the gain is not theirs alone. It is one run, on other machines than the first.

| Without a fault | Before | After |
|---|---|---|
| Link transactions a second; median rows | 76; 650 | 44; 1,155 |
| Prewrite and decision, sum of their medians in ms | 490 | 252 |
| fsyncs of a store each second | 85 | 14 to 36, in four stores |
| p99 freshness | 2.6 to 3.3 s | 1.3 to 1.8 s (target 1.5) |

With its faults, that run did 587 changes per CPU-second at 4.25 messages each, against 393 and 7.7 for 37fc0d0. The target of 1,200 is missed. A store leads 125 changes a second there, and takes about 0.13 cores. In its profile, the scheduler has 21% and waking threads 8%, which overlap; the log has 13%, requests 11% and applying 10%. So what is left is the fixed cost of about 450 messages and 13 log batches a second in a process that is otherwise asleep. Fewer stores for that load, or longer rounds, would reduce it; no single message kind would.

On 24 local stores at 10,000 changes a second, one run of 32e7ed2f did 1,476 per CPU-second with a p99 of 0.99 s, with its data in memory and on a busy host. That is no measurable gain, and the target of 2,350 is missed. Queries and freshness probes cause 185 of a store's 490 messages a second there.

400 stores were not run on one machine: their ballast files alone need 25 GB.

## The coordinators' limit

In the counts above, a store made 26 registrations, 5 reads of the registry and about 17 timestamp requests a second. A step of `bench coordinators` is one of each, so a crawl on 1,000 stores needs under 26,000 steps a second, and about 14,000 with one registration for each tick. For 200,000 unpaced transactions a second the need is still [the assumed 50,000](cost-of-a-round.md#the-coordinators-limit); it was not measured.

The earlier runs had 8 cores for the coordinators and the load process together. These have 16, and a disk that other jobs kept busy:

| Emulated stores; offered rate | Steps a second | Cores of the leader |
|---|---|---|
| 1,000; 50,000 | 37,033; 49,917; 41,566 | 1.4; 2.5; 1.7 |
| 2,000; 100,000 | 92,793 | 2.8 |
| 4,000; 400,000 | 114,073; 38,094; 99,812; 51,162 | 2.7; 0.9; 2.1; 1.2 |
| The same, with the logs in memory | 126,286 | 2.9 |

Every run exceeds the crawl's need by 1.4 times or more. The better runs reach twice the assumed 50,000, and the worse ones not even that rate. In those the leader was mostly idle, probably waiting for the shared disk. At 114,000 the applier, which is its one serial stage of any size, took 0.3 cores. So the registry was not divided among several groups. A run on a quiet disk is still missing.

## Small transactions

Three runs of 32e7ed2f on that host did 4,439, 4,074 and 4,517 per CPU-second, against a target of 8,000. The coordinators take about a fifth. The stores' profile is flat: applying 22%, gets 15%, the log 9%, evaluating writes 9%, sending 8%, the scheduler 8% and the Raft loop 7%, with allocation at 17% across those. Neither option in the table above changed that.
