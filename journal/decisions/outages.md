# Freshness through outages

## Problem

On 30 stores at 50,000 changes a second, e3957db went from a p99 freshness of 1.1 s to 55 s when a zone was down for 35 s, and to 49 s on one store with 2 ms reads. Loopback showed neither.

## Reproduction

`bench` delays links with a proxy in front of each store and coordinator, and disks with `internal/storage/emulateddisk` inside each node. FUSE, device-mapper and netem would need privileges, and a tracer stops the process at each system call. The price is one hidden flag of the nodes. The proxies also run in the load process, so a starved load process stalls all links.

`test/replication/freshness` has the same faults in virtual time, where CPU is free. It shows what the protocol alone costs:

| Fault, three stores | Peak freshness | Over 2 s until | Runs |
|---|---|---|---|
| The oracle's zone is killed | 1.5 to 1.9 s | never | 16 |
| It returns | 0.4 to 0.5 s | never | 16 |
| One store's fsyncs take 500 ms | 3.1 s or more | 2.6 to 6.9 s, [mostly under 3 s](../bugs/bug-slow-disk-delays-takeover.md) | 30 |
| One store's round trips take 1 s | 5.0 to 7.4 s | 3.0 to 5.4 s | 28 |

The floor for a kill is the leader timeout of 1.2 s, plus an election and the steady freshness.

## Changes

**Conflict checks.** A transaction older than the commit cache read every run for each cell. Any delay made transactions old, and so slower still. The check now omits the runs and sections without a version since the transaction's start. For 200 rows with 10 ms reads, it went from 1.99 s to no read at all. A larger cache would only have moved the threshold.

**Concurrent reads.** A get, a claim or a conditional write read its rows in turn. Now a reader that has spent 250 µs on one row starts three more, so warm requests start no goroutine. With 10 ms reads, a get of 52 rows went from 532 ms to 62, and a conditional write of 200 rows takes 41 ms. Claims and writes have their own read slots.

**Background writes** paused twice as long as each sync, whatever the disk. They now pause by the delay that they have caused the log. In the model of `internal/storage/iobudget`:

| Disk | Background share of the time | The log waits |
|---|---|---|
| Serves both in parallel | 100% | 0% |
| One queue, a log sync every 150 ms | 75% | 6% |
| One queue, continuous log syncs | 33% | 33%, and 95% without pauses |

The old rule gave 33% in each row. Catch-up from the log is not paced: it fills only the log of the returning store, which no quorum needs, and is bounded by Raft's window.

**Restarts.** Each segment's first record lists the live chunks of its predecessor. Opening 1 GiB of cached log takes 58 to 219 ms instead of 566 to 950 (`BenchmarkOpen`, three runs on a busy machine). An index of all chunks in each segment would grow with the retention, and a copy of all operations would be large for small writes. The cost: a damaged entry in an older segment stops the store when it is read, and no longer at the start.

**Backpressure by shard.** A request is refused at its first page in a shard that was overloaded before the request began. Failing only those pages was not built: a crawler repeats the whole request, so each retry would parse and compare all other pages again.

**Parsing** of small JSON Lines bodies uses at most half of a gateway's cores, so that queries do not wait behind it. Three alternating runs of `bench overload` with phases of 12 s, on an idle machine, with a peak of 30,000 to 34,000 changes a second:

| At twice the peak | Share of the peak's throughput | Query p99 |
|---|---|---|
| Without the limit | 91, 93, 97% | 153, 117, 109 ms |
| With it | 102, 99, 99% | 96, 100, 104 ms |

**Backlogs on disk** are limited for each observer: to what the others leave of the share, but at least an equal part. If one has used all of it before another starts, two together can exceed it by half.

**Slow stores.** A store that had recovered kept the only slow slot for its backoff, and a delayed one now displaces it. A store whose heartbeats came late was dropped from the comparison, which restarted its timer. Counting its peers' samples took the last row of the table from 3.0 to 6.6 s (12 runs) to 3.0 to 5.4 s.

## Results

Commit d7b1b12, on an idle machine with 32 cores. It has the conflict checks, the concurrent reads and [shipped files](build-once.md), and none of the other changes above.

```sh
cutwater bench SCENARIO --stores 9 --workers 6 --rate 10000 --preload 300000 --duration 40s --gc-retention 10s \
    --log-retention-bytes 16MiB --node-cores 3 --link-delay 3ms --sync-delay 2ms --disk-bandwidth 200MB --seed 2105
```

| Run | Peak p99 before the fault | During it | After the return | Sent for missed |
|---|---|---|---|---|
| `zone-outage --ranking-views=false` | 1.1 s | 3.0 s, over 2 s for 2 s | 1.3 s | 291 for 422 MB |
| The same | | 2.8 s, for 2 s | 1.8 s | 293 for 406 MB |
| `zone-outage` | 1.5 s | 3.1 s, for 2 to 3 s | 1.6 s | 459 for 553 MB |
| `slow-store` | | 5.2 s, until 4 s after the fault | | |
| `cold` | 1.2 s | 1.3 s | | |

On a machine with over 40% steal time, six stores at 4,000 changes a second peaked at 71 s in `zone-outage` before the change to conflict checks, and at 38 s after it. Both had fallen behind before the fault, and each is one run.

## Open

- A slow link takes about 3 s to detect, and freshness returns 2 to 4 s later. Requests that are pending at the old leader, and retries that visit it during the election, each cost its round trip; their shares were not measured.
- `delayed-only-quorum-stops-oracle` and `slow-coordinator-disks-delay-commits` are unchanged.
- Under overload, query p99 is twice its target of 50 ms. It is 62 to 94 ms at the peak itself, and the cause was not measured.
- `lost-store` and `slow-link` have no result from an idle machine.
- With fsyncs of 150 ms everywhere, three stores kept 5,000 changes a second, at a p99 freshness of 9 to 16 s (one run, busy machine).
- On that machine, ingest stopped for most of the outage in four of five runs of `zone-outage` at 2,000 changes a second. In one, the load process with its proxies spent four cores in the kernel and none in user code, at 60 to 70% steal time, and two others had the same timeouts on all links. In the fourth, the fsyncs of all nodes took 0.4 to 1.2 s. The three runs on the idle machine did not show it, but they are of an earlier commit, so a share of the product is not ruled out.
