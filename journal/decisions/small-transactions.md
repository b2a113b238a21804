# Small transactions, hot rows and the oracle

The crawl sends few large transactions. These paths send many small ones, and were first profiled with the scenarios of `cutwater bench`.

All runs used three stores on one 32-core VM that other jobs kept busy: between 2 and 200 runnable threads, changing within a run. Rates varied twofold between runs of one binary, and CPU time per operation is inflated by cache contention. Compare only within a pair, and measure again on an idle machine. Runs alternated, with a new seed for each round, and every run passed its checks.

## What worked

### Collections of a store with an empty cache

A store runs the Go collector at 30%, which suits a heap that is mostly block cache. With a nearly empty cache that is a collection every few megabytes: mark workers and assists took 22% of the stores' CPU. A 256 MiB ballast, never touched, adds 77 MiB to the distance between collections, and so up to 77 MiB to a store's resident memory. Mark workers fell from 18% to 8%.

| `small-transactions --clients 500 --duration 6s`, per cluster CPU-second | 1 | 2 | 3 |
|---|---|---|---|
| Before | 1,002 | 1,054 | 1,066 |
| Ballast | 1,344 | 1,362 | 1,491 |

### One sum per stable timestamp

Rollups run every 100 ms, so each read of a hot counter added up thousands of deltas, and drained the write buffer first: 19% of the stores' CPU at 1,000 reads/s. All default reads of one 50 ms round have the same timestamp, at which the sum cannot change. The leader now keeps long sums until its stable timestamp moves.

The same binary also stopped starting a goroutine and a timer to clean up after a single-row commit. The two were not measured apart, but the latter is client code and cannot change the cluster's CPU.

| `hot-counter --duration 6s` | 1 | 2 | 3 |
|---|---|---|---|
| Before: per cluster CPU-second | 3,561 | 3,589 | 2,589 |
| After | 4,252 | 4,279 | 3,699 |
| Before: read p99, ms | 66 | 55 | 12 |
| After | 53 | 35 | 55 |

Read latency followed the machine's load, and shows no gain.

### The leader's mutex

A prewrite and a commit took the shard leader's mutex ten times. On a hot counter, locking and unlocking mutexes were 17% of the leader's CPU. The latches moved to a `sync.Map`, and a successful prewrite no longer locks to find that it has nothing to undo. That leaves five.

| `hot-counter --duration 6s` | 1 | 2 | 3 |
|---|---|---|---|
| Before: transactions/s | 19,532 | 19,665 | 27,349 |
| After | 18,633 | 32,649 | 37,089 |
| Before: per cluster CPU-second | 3,913 | 3,757 | 3,139 |
| After | 4,275 | 4,144 | 3,806 |

### Waiting for a timestamp

Every caller selected on the router's context, and so locked one shared channel. Now the batcher fails its waiters when the router closes.

| `oracle --duration 4.5s`, 1,000 callers of one client, timestamps/s | 1 | 2 | 3 |
|---|---|---|---|
| Before | 290,815 | 149,653 | 172,043 |
| After | 321,211 | 375,427 | 215,480 |

### The backoff of Update

Doubling from 2 ms needs ten attempts to reach the 2 s limit, and the attempts of 1,000 losers slow the one transaction that can commit. The delay now grows fourfold, and from the second conflict on it starts from the duration of the failed attempt if that is longer.

| `contended-cell --duration 16s`, 1,000 clients | 1 | 2 | 3 |
|---|---|---|---|
| Before: commits/s (share of the peak) | 192 (100%) | 62 (46%) | 94 (85%) |
| After | 139 (100%) | 160 (100%) | 99 (100%) |
| Before: attempts per commit | 11.2 | 13.1 | 12.7 |
| After | 7.1 | 6.7 | 6.8 |

Two earlier single runs with the new backoff gave 60% and 81%, beside 57% and 53% with the old one. So the fall in attempts is firm, and the 80% target is likely but not shown. A cell commits about 100 times a second, so with 1,000 clients p99 latency is 14 to 17 s under either backoff.

## What did not work

Both were measured on top of the ballast, as in its table, and were not kept.

| Per cluster CPU-second | 1 | 2 | 3 |
|---|---|---|---|
| Ballast | 1,344 | 1,362 | 1,491 |
| Message buffers in power-of-two classes | 1,217 | 1,324 | 1,459 |
| That, and reused request goroutines | 1,224 | 1,196 | 1,108 |

- gRPC's pool clears 1 MiB for any message above 32 KiB, and pool misses were 22% of allocated bytes. Finer classes gained nothing here. The crawl, whose messages are larger, was not tried.
- Stack growth of new goroutines is 5% of the stores' CPU. A pool behind one unbuffered channel cost more than that in channel locks and futex calls.
- Neither `GOMAXPROCS=4` (1,528) nor 4,000 clients (1,409) changed the cost per transaction, in one run each.

## What remained after those changes

| Target | Best run | Usual under load | Cause |
|---|---|---|---|
| 40,000/s on one counter | 37,089 | 15,000 to 25,000 | Two Raft entries, two request goroutines and five mutex acquisitions per transaction on one leader |
| Its reads at p99 10 ms | 12 ms | 20 to 55 ms | Not isolated. They share the leader's run queue and mutex with the writers. |
| 3,000 small transactions per CPU-second | 1,608; 1,142 with the client | 1,350; 1,000 with the client | See below |
| 10 million timestamps/s batched | 14.7 million | 7 to 12 million | Round trips: 16 streams, one request in flight on each |
| 400,000/s from 1,000 clients, leader under 2 cores | 170,000 on 11 cores | 50,000 to 80,000 on 4 to 6 | About 70 µs of the leader's CPU per lone gRPC message. Only relays can remove that. |
| Queries | 14,700 counts/s at p99 14 ms | | HTTP and scheduling in the gateway, and memtable seeks in the store (32% of its CPU) |

The profile of small transactions is flat. Of the stores' CPU, reads are 16%, apply 12%, the Raft event loop 12%, system calls 9%, the collector 8% and stack growth 5%. A transfer is about six requests and four Raft entries, each entry applied three times. Reaching the target needs fewer of those: several commands per entry, and requests evaluated a batch at a time without a goroutine each.

Two suspects were left alone. All of a batch's commit, which includes marshalling the deferred lock indexes, is 5%. All of Raft's `sendAppend`, which includes the empty appends that carry a commit index, is 1%, without their transport.

`many-inlinks` found a gap outside these paths. After a target with 500,000 inlinks lost the first 99%, its first page took 545 ms at p99, and 823 ms after garbage collection had deleted 1.9 million keys. The likely cause is that the scan then steps over the engine's tombstones, whose density triggers no compaction.

## Batching every stage

The next changes followed that profile. Timestamps from many clients are in [timestamp-relays.md](timestamp-relays.md).

`small-transactions --duration 5s`, with each binary in turn for three rounds and a new seed for each run. The machine was far busier than above, with load averages of 200 to 580, which makes batches larger and so flatters the first rows. Every run passed its check.

| Each row adds to the one above | Commit | Per cluster CPU-second | Median | With the client |
|---|---|---|---|---|
| Before | `d70688c` | 2,405; 1,645; 1,902 | 1,902 | 1,375 |
| Shared entries, with two in flight per shard; no goroutine for a small write; one goroutine and confirmation for a batch's gets | `9d547ab` | 2,209; 2,730; 2,650 | 2,650 | 1,791 |
| Other work: the first version of the new engine, and quiescence | | 2,414; 2,438; 2,905 | 2,438 | 1,594 |
| Proposals in rounds across the store's shards | `cff173e` | 2,348; 2,636; 3,149 | 2,636 | 1,722 |
| A queued entry confirms leadership for gets | `cff173e` | 2,994; 2,543; 3,563 | 2,994 | 1,857 |
| The client fans out without goroutines | `5f51d0e` | 3,122; 2,310; 3,997 | 3,122 | 2,106 |
| 1 ms between a busy client's messages | `5f51d0e` | 3,832; 3,378; 4,109 | 3,832 | 2,553 |
| 2 ms between a busy client's timestamp requests | `1b745a9` | 4,578; 3,349; 4,483 | 4,483 | 3,031 |
| Other work, such as an index of the engine's memory runs; a collector ballast in `bench` | `db66c14` | 6,039; 4,448; 5,188 | 5,188 | 3,536 |

The first change was expected to do most of the work, and gave 12% in its first run. Goroutines and entries were not the main cost: messages were. Idle cores send whatever is queued at once, so the cluster still made two `write` calls per transaction, each with its chain of wake-ups at both ends. What helped was waiting, but only under load. The gains of the rounds and of the fan-out are each within the noise.

Three more changes came from larger set-ups:

| Change | Set-up | Per cluster CPU-second before | After |
|---|---|---|---|
| The client's interval follows its total load and the number of stores (`172452e`) | `small-transactions`, 12 stores | 1,312; 1,556 | 1,502; 1,747 |
| A round may last twice the usual latency, up to 25 ms, and not 5 ms (`f5cd59d`) | `small-transactions --clients 3000`, 12 stores on 8 cores | 2,524; 2,432; 2,141 | 2,967; 3,608; 2,163 |
| A fresh read parses only unreleased locks, and once (`5892d8c`) | `hot-counter --clients 12000 --rate 100000`, `GOMAXPROCS=2` | 21,715; 19,993; 25,048 | 29,724; 23,645; 25,175 |

### The result

At `81fd846`, in runs of 4 s with load averages of 20 to 40:

| | Before, at `d70688c` | After |
|---|---|---|
| `small-transactions`, per second | 13,343; 10,103; 18,210 | 24,302; 17,388; 23,946 |
| Per cluster CPU-second | 1,701; 1,522; 1,996 | 4,015; 4,380; 4,223 |
| With the client | 1,213; 1,096; 1,421 | 2,619; 2,879; 2,692 |
| `hot-counter` at 40,000 offered (read p99, ms) | | 39,846 (6.0); 39,763 (17.6); 31,749 (20.2) |
| `hot-counter --rate 100000 --clients 4000` | | 69,673 (19.6); 64,044 (18.4); 78,992 (13.8) |

In quieter moments, at `f5cd59d`, the counter took 39,906 a second with reads at p99 2.5 ms (and 38,132 at 17.2 ms), and 97,104 and 99,475 of 100,000 with reads at 12.7 and 13.7 ms. Saturated and alternately, at `db66c14`, it made 15,142 to 19,184 transactions per CPU-second, against 6,308 to 7,477 before. No run had an abort.

### What remains

- **Efficiency needs load.** Twelve stores with 1,200 transactions a second each and idle cores made 1,142 per CPU-second, since their rounds were nearly empty.
- The first default reads after each stable round add up 100 to 200 ms of deltas, which is probably their p99 at 100,000 a second. Computing the sum before the stable timestamp is published was not tried.
- After a split the leader's commit history is empty, so the transactions in flight are checked against the engine.

## 200,000 transactions a second

32 stores made 125,310 a second from six load machines while a `verify` ran beside them. 24 stores made 211,703 from ten, with no change to that path. The load machines were 60 to 70% busy and the stores 60 to 80%, a quarter of it in tunnels, so the earlier run probably lacked client CPU.

## A queue for the losers on one cell

With a backoff, the cell was idle while the losers slept and contended when they woke, and the winner kept winning. A longer backoff would have raised the rate only by starving the others for longer, and was not tried. Since `4c3b59e` a loser waits at the cell's leader, which admits one when a lock on the cell is *decided*. That retry gets its start timestamp while the decision replicates, so a contended cell commits faster than one client alone can (106 to 168 a second).

`contended-cell` with 1,000 clients, alternating on quiet 8-core VMs, for 20 s in the first three pairs and 32 s in the others:

| | Backoff | Queue |
|---|---|---|
| Commits a second | 118, 105, 119, 116, 151, 113 | 223, 199, 213, 187, 267, 223 |
| Share of the peak, % | 67, 56, 61, 62, 58, 78 | 99, 78, 100, 83, 95, 81 |
| Attempts per commit | 6.8 to 7.5 | 2.0 |
| Latency p99, s | 12.9 to 16.4 | 4.1 to 6.0 |

The limit is four serial round trips and two fsyncs a commit. The second attempt is that of the last winner, which races once before it joins the queue. Each waiter still costs a repeated request and 2.5 keep-alives a second; the cluster took 2.8 cores against 2.4.

## One counter on separate machines

The target is 100,000 a second. On a six-core leader with ten client streams it made 76,000, with a third of the machine idle. The leader took 2.9 cores: evaluation 30%, apply 15%, reads 13%, and locking and unlocking mutexes 12% across those.

| Change | Leader | Before | After |
|---|---|---|---|
| One stream at a time evaluates its batch of writes (`b2bfae4`). Kept. | 6 cores; not alternated | 61,600; 61,600; 78,700; 62,600 at 3.0 cores | 83,100 at 2.8 cores; 79,200 at 2.1 with 600 clients a process instead of 1,500 |
| The latch table in 32 stripes. Dropped. | 8 cores; alternated | 101,400; 94,000; 100,100 | 86,200; 99,300; 104,300 |

The first was not measured alone on eight cores, and the machines differ by more than it gained. The second followed an execution trace on four cores, at 70,000 a second: five streams were always queued for evaluation, whose holder lost a fifth of its time to the apply goroutine's hold on the leader's mutex, and a sixth to yielding the latch table's. That yield probably needs a machine without an idle core.

Evaluation costs 4.8 µs of CPU a transaction, and the applier holds the same mutex for 1.7 µs. So one leader's limit is about 150,000 a second, of which it reaches two thirds. More would need a lock index in stripes, or parsing outside the serial part.
