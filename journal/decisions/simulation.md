# Simulation in virtual time

The fault harness takes over a minute and two cores for a seed, cannot drop unsynced writes, and does not replay. The redesign of the commit path needs many more schedules than that. All figures are from a 32-core VM while it was busy, at load averages of 10 to 70.

## Virtual time for the forced interleavings

| Obstacle under `testing/synctest` | Change |
|---|---|
| A wait for a mutex stops the clock. Four were held across timers or messages: the client's cleanups, the router's retry, the coordinators' directory and the registration cache. | Semaphores and `queue.LongMutex`. The directory's hung only about one run in six. |
| A global pool shared channels between bubbles. | One pool for each router. |
| Without latency, three tests never ended: loops of messages took no virtual time. Two of them restart a rolled-back follower; that loop was not traced. | `memnet` has a default latency. It replaces bufconn, which cannot delay or block a link. |

## A patched runtime

`synctest` alone cannot pause a process, hangs if an fsync sleeps under a mutex, and leaves `select`, maps and the scheduler random. An injected clock and scheduler would touch all product code. A build overlay of the runtime touches none; its costs are a second build of all dependencies, and patches to adapt for a new Go release.

| Version | Identical replays |
|---|---|
| Seeded generator, one thread, no preemption | 0 of 3: they diverged in the first virtual second. `context` keeps its children in a map that is keyed by address. |
| Addresses are hashed by their order of first use | 3 of 3, then 34 of 37 |
| The heap is collected at fixed virtual times | 10 of 10, then 36 of 40 |

So the guess that the moments of collections cause the rest was wrong. The one divergence that was located came after 17 virtual seconds. Not examined: the runtime's background goroutines in the run queue, and the real CPU time in heartbeats. The log level changed 10 of 10 executions, so it is fixed.

## The cost of a seed

The aim was 1.9 CPU-seconds, for 10,000 seeds in ten minutes on 32 cores. It was missed. The rows have different seeds and machine loads, so the gains are rough.

| Step | CPU-seconds |
|---|---|
| 15 s of faults, up to 24 shards, the fault harness's rates | 9 to 23 |
| About 10 shards, a third of the clients' rate | 6 to 17 |
| Huge pages for the heap, on the same three executions | From 7.0, 9.0 and 9.8 to 6.3, 6.6 and 6.3 |
| Deferred fsyncs, since `MemFS` copies a whole log in each (8% of the profile); no load while garbage collection is awaited | 3 to 10, mostly 5 |
| 10 s of faults, a third of the ingest, latencies on a grid | 1.5 to 5, mostly 2.5 |
| With rerouting of cut links, at a load average of 20 to 60 | 4.0 to 4.4 on average |

The remaining profile is flat: gRPC, channels and allocation.

## Removed guards

One guard at a time was removed with a build overlay, shortly before the first version with sustained faults. Seeds ran from 1 until one failed. The numbers hold only for that binary.

| Guard removed | Failing seeds | Caught by |
|---|---|---|
| A new leader checks older transactions against the engine | 1 to 5 of 6 | `snapshot_read`, `counter_sum`, `exactly_once` |
| Locks hold back the stable timestamp | 1 to 6 of 6 | An invariant |
| An outcome record refuses a late prewrite | 3 of 6 | `counter_sum`, `snapshot_read` |
| An oracle's term starts above the committed ceiling | 4 of 6 | `timestamp_order` |
| The safe point waits for older locks | 4, 5 of 6 | An invariant |
| Clearing a notification keeps newer ones | 1, 3, 4, 5 of 6 | `watermark`, `verify`, `final_views` |
| A strong observer writes its ack | 2 to 5 of 6 | `exactly_once` |
| The Raft log is synced | 4, 6 of 6 | A corrupted log at a restart |
| The directory of a new run is synced | 1, 3 of 6 | A run that does not open at a restart |
| A restarted replica recovers before it votes | 12 of 12 | The export finds a torn view |
| A read confirms its leadership | 30 of 30 | `snapshot_read` |
| A command's epoch is checked at apply | 31 of 31 | A panic in the lock index |
| A read below the safe point is refused | 51 of 51 | `snapshot_read` |
| The oracle confirms its leadership | 77 of 77 | `timestamp_order` |
| A merge keeps the higher conflict mark | None of 82 | Not caught |

The middle column has the numbers of the failing seeds, and then how many seeds ran.

While `clustertest` dialed around the rerouting of cut links, 11 of 36 seeds failed, each in a sustained link cut.

The first version required every check to be evaluated in every seed. Some seeds commit almost nothing during their faults, so three checks are now required of a campaign instead.

## Results

Seeds 1 to 300 passed, and then 341 seeds from 1001 on with a full disk among the sustained faults. No defect of the product was found. One of `clustertest` was: a killed node could report its closed listener as a failure.

## What 10,000 seeds found

Seeds 7520, 9246 and 9450 of `0be59ac` ended with a shard that elected no leader, and each failed again on another machine. A candidate had raised its term just before a power loss. Two replicas then recovered with that term as their bound, or one did and the candidate was wiped. The only replica that could campaign was one term behind. Its pre-votes were dropped like votes, so it never learned of the later term.

A pre-vote promises nothing, and is now answered in any term. The pre-candidate then either learns the term from a rejection, or campaigns in it without success and wins the next.

Seed 42 of `b2b92e8` ran until its timeout at one instant of virtual time. A gRPC connection's writer had failed, and a call retried on it without blocking, while the reader that would close it was runnable. Go's own scheduler would have run the reader, so the defect was the simulation's. A goroutine that creates 10,000 channels in a row inside that retry now sleeps for 1 ms. The first version did so in any function, and a review showed that it would hide busy loops of the product.

The second version matched only `retryLocked`. It passed 9,785 of seeds 1 to 10,094, and the machines of the other 309 ran out of memory. Seed 2014 showed the same loop in `withRetry`, at the creation of a stream. With that frame matched, the 309 passed too.
