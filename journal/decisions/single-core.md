# A gateway on one core

## Problem

At 10,000 changes and 1,000 queries a second, `perf` gave ingest 27% of the gateway's CPU. Most of the rest was queries: Go's scheduler had 23%, and handlers that take tens of µs in a loop took hundreds. A query passes between goroutines six times, three of them in `net/http`. Each handoff can wake a thread, and move the query to a core whose caches are cold.

## Options

The host was too noisy to compare runs, so each process changed its `GOMAXPROCS` every second within one run. µs a change, summed over 11 s each:

| `GOMAXPROCS` | 32 | 2 | 1 |
|---|---|---|---|
| Gateway | 87 | 71 | 54 |
| Workers | 53 | 55 | 50 |
| Coordinators | 59 | 58 | 45 |

Not built: an HTTP server without the background read of `net/http`. It would remove half of the handoffs, and we would own a parser of untrusted input.

## Design

The gateway uses one core while it needs under 0.7 of it, and all again within 75 ms of a saturation. [An earlier attempt](wake-ups.md#24-stores) in the stores lost, and had no way to yield.

With one core, Go polls the sockets only when nothing is runnable, or after 10 ms, so a query would wait for a whole ingest request. `runtime.Gosched` does not help, since the run queue goes first. The parser therefore writes a byte to a pipe every 300 µs, and waits for the poll that reports it.

## Measurements

One run of 40 s at 10,000 changes a second, on 16 cores of a contended host, in which the mode was forced to change every second. Each column has 20,000 queries.

| | All cores | One core |
|---|---|---|
| Gateway, µs a change | 116 | 69 |
| Query p50, p90, p99 and p99.9, ms | 2.1, 4.0, 10.2, 25 | 2.3, 5.3, 14.0, 25 |

**So 40% of the gateway's CPU costs 4 ms at p99,** at the highest load that stays on one core. On eight saturated cores, p99 doubled in two pairs of runs. In a trace, the longest pauses were the write of a round's pages and, apparently, the kernel's preemptions of the one thread.

On a quiet machine, 0bcd7d55 had a gateway of 51 µs a change, against 69 before this and [the other changes](gateway-and-worker.md#fewer-passes). The p99 of inlinks was 8.1, 10.4 and 7.5 ms in three runs, against about 9. So it stays.

- The first controller left the core after 75 ms with six waiting goroutines. Bursts after a stalled store did that, and it spent under a second of a run there.
- An idle period counted as a failed attempt, which delayed the next by up to 32 s.

## The tail of a round

Sorting the queries of a run by their time in the round of 240 ms shows stalls even on a noisy host. Two runs at 10,000 changes a second on 16 cores had two:

| Time in the round | Cause | Change | p50; p90 before, ms | After |
|---|---|---|---|---|
| 4 to 20 ms | The gateway sorts, encodes and sends 6 MB of pages in steps of up to 3 ms | It has three cores for that long (7f136524). Rounds with and without alternated in each run. | 3.9 to 5.7; 7.5 to 10.6 | 2.0 to 3.2; 3.4 to 7.4 |
| 60 to 80 ms | A dozen senders of the load generator got their acknowledgements at once, and each generated its next request | They generate on the schedule (866bf75d) | 2.6 to 3.7; 7.6 to 11.3 | 1.8 to 2.6; 3.5 to 5.7 |

The second changes the measurement and not the product. The benchmark of e3957db still has that stall. The changes of `GOMAXPROCS` cost 0.05 µs a change in a profile.

The p99 of those runs stayed at 13 ms, so this host could not show a gain there.
