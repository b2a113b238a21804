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

- **Raw calls.** `internal/socket` reads and writes with `RawSyscall`, inside the callbacks of `syscall.RawConn`, so deadlines and waits are unchanged. A sleeping monitor preempts nothing until the next timer, so transfers of 64 KiB or more use ordinary calls.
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
