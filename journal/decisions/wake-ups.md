# Wake-ups for small messages

## The problem

On three stores at 10,000 changes/s and 1,000 queries/s, the gateway took 104 µs a change, of which ingest was 45. The coordinators took 0.19 cores for about 60 small requests a second. The limit for a message is one write, one read and one thread wake-up. `perf record -g`, on a busy machine, showed where the rest went:

| Share of the role's CPU | Gateway | Coordinators | Stores |
|---|---|---|---|
| Go's scheduler | 19% | 26% | 9% |
| Go's monitor thread (`sysmon`) | 4% | 20% | 3% |
| Growing stacks | | | 1.8% |
| `json.Marshal` | 2.8% | | |

The monitor sleeps while a process is idle. The first system call wakes it, and it then polls every 20 µs. A node is idle between most messages.

## The changes

- **Raw calls.** `internal/network/socket` reads and writes with `RawSyscall`, inside the callbacks of `syscall.RawConn`, so deadlines and waits are unchanged. A sleeping monitor preempts nothing until the next timer, so transfers of 64 KiB or more use ordinary calls.
- **Goroutine pool.** A store's stream keeps four idle goroutines, with their grown stacks.

## Measurements

Three clusters, one for each column, ran at once on a 32-core AMD EPYC virtual machine, six times, without PGO and with the kernel's default timer slack. The host was contended in the first two runs. All runs shown were verified; the fifth of the old code exceeded the harness's timeout.

```sh
cutwater bench --rate 10000 --duration 8s --preload 15000
```

| µs a change | Before | Raw calls | Raw calls and pool |
|---|---|---|---|
| Gateway | 110, 112, 106, 106, -, 110 | 108, 108, 100, 99, 103, 102 | 100, 107, 100, 99, 103, 100 |
| Coordinators | 49, 51, 45, 45, -, 45 | 40, 38, 36, 36, 38, 37 | 39, 38, 37, 36, 38, 35 |
| Workers | 88, 65, 61, 59, -, 63 | 67, 60, 57, 58, 60, 61 | 69, 61, 56, 55, 62, 58 |
| Stores | 600, 464, 395, 392, -, 408 | 585, 431, 391, 410, 428, 403 | 556, 432, 400, 400, 415, 387 |

Raw calls save about 6% of the gateway, 19% of the coordinators and 6% of the workers. The median latency of a count is unchanged. The pool saves a mean of 10 µs in the stores, which matches the profile but is within the noise: it won four runs of six.

## What lost

- **Fewer scheduler threads.** With `GOMAXPROCS` at 1 for the gateway and the coordinators and 2 for the rest, one run at 3,000 changes/s on an overloaded machine took 27% less CPU in the gateway, 23% less in the coordinators and 13% less in the stores. The median count took 6.2 s against 0.3 s. No fixed value is safe. One that follows the load was not tried.
- **Encoding responses without reflection** was not built. All of `json.Marshal` is 3 µs of the cluster's 400 or more.
- **Skipping the second validation of a parsed page** was not built either: it is under 2 µs.

Three quarters of what stores spend on reading for requests is the engine's point lookup, not the copying or encoding of the answer.

## 24 stores

At 1,500 changes a second, Go's scheduler had 11% of the stores' CPU time, its monitor thread 5%, the log 9%, the Raft loop 7% and [gRPC](framing.md) 24%. At 10,000 a second, the stores together sent 3,400 response batches a second, 1,100 probes and replies, and 950 appends, and synced 900 times. The gateway sent 2,200 batches of reads, for the benchmark's queries and freshness probes. That is six appends to a follower in a round that needs three or four.

Two small changes were kept, and not measured alone:

- The gateway asked every store for its progress eleven times a second, because of a few large pages. It now does so at most four times while its expansion window is mostly free.
- A `sync.Pool` rarely had a large send buffer, and page faults in new ones were 2% of a store's CPU time. Two of each size are now retained.

A store of 1 GiB or more requests transparent huge pages for half of its memory (99515b9). On three stores, the median of three alternating runs rose from 1,920 changes per CPU-second (1,900 to 1,920) to 1,986 (1,896 to 2,002), and the stores fell from 374 to 358 µs a change. An overloaded machine had shown no clear gain.

These lost:

| Change | Runs | Without | With |
|---|---|---|---|
| `GOMAXPROCS=2` | 24 stores at 10,000/s, contended host: changes per CPU-second | 756, 876, 973 | 893, 1,080, 915 |
| | p99 freshness, ms | 692, 638, 819 | 972, 695, 1,048 |
| `GOMAXPROCS=1` in a store or coordinator under half a core and without a background job (c77f31c, removed in 3618cba) | 24 stores at 10,000/s, quiet host: changes per CPU-second | 721, 785, 859 | 913, 825, 715 |
| | p99 freshness, ms | 861, 678, 708 | 709, 1,059, 2,657 |

Longer rounds are in [cost-of-a-round.md](cost-of-a-round.md).
