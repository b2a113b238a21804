# Telling a busy store from a faulty one

## Problem

Overloaded clusters of 4b84d383 logged 57 to 204 elections with no node down. The health monitor took busy stores for slow ones. Each mark passed all leaders of a store to two peers, which were then marked in turn.

## What a saturated store measures

Twelve stores had one core each, which they shared with a delay proxy and a CPU burner. Ten got half of the core, and two got 30%. They were offered 16,000 changes a second, with marks disabled and each delay logged apart. The host was busy too.

| Delay | Stores at 78% of their share | The two saturated stores |
|---|---|---|
| Mean fsync over the run, on one disk | 6 to 9 ms | 60 and 111 ms |
| Longest log write | 0.7 s | 1.8 s |
| Latest tick of the event loop | 0.4 s | 0.5 s |

So every delay that the monitor compared rises with the wait for the CPU, the fsync included: a write is several system calls and kernel tasks, and each waits in a run queue.

## Options

| Option | Result |
|---|---|
| Drop only the event loop and the heartbeat's round trip from the peak delay | The first guess. The fsyncs above would still mark both stores. |
| Subtract the loop's delay from the others | A write took 1,026 ms in an interval whose latest tick was 8 ms late. |
| Exempt a store whose cores are saturated | A slow disk would be exempt too, and steal time looks like idle cores. Not built. |
| Count a delay only above a multiple of the loop's delay (chosen) | See below. |

The table has the greatest ratio to the peak of the loop's delay that a saturated store held for long enough to be marked. Six ticks fall into one heartbeat, and all of them can be on time, so that peak has to decay slowly.

| Time constant of the decay | Mean fsync over 100 ms | Over 25 ms | Longest write | Round trip |
|---|---|---|---|---|
| None | 8.5 | 4.1 | 4.3 | 3.3 |
| 1 s | 8.1 | 4.1 | 3.9 | 2.5 |
| 2 s | 6.5 | 4.1 | 3.6 | 2.0 |
| 4 s (chosen, with a factor of 6) | 3.8 | 3.8 | 2.8 | 1.8 |

The delays of a heartbeat are also compared with the coordinator's own loop. The first version omitted that: with the coordinators' cores taken by a test suite, it marked stores nine times in three minutes for their links to the coordinators.

A delay of 3 s always counts. The loop's delay itself makes a store slow only from 600 ms on, as a frequent pause.

Raising the least added delay of a heartbeat from 100 to 300 ms failed `TestClusterIsFreshSoonAfterLeaderGetsSecondsOfQueue` in 2 of 20 runs, and was undone.

## Result

The same set-up ran for 26 s on an otherwise idle machine, with 3fb35bb0 and with this change and [the restored claims](claims-across-leaders.md) added to it, alternately. All runs passed `verify`.

| | Before | After |
|---|---|---|
| Slow marks | 6, 2, 2 | 0, 0, 0 |
| Elections | 64, 14, 11 | 1, 1, 1 |
| Redundant runs, % | 6.0, 6.7, 0.7 | 0, 0, 0 |
| Rows claimed again | 4,511, 3,203, 675 | 0, 16, 1 |
| Changes a second, with the drain | 6,968, 14,981, 14,668 | 13,282, 13,972, 13,976 |

No run collapsed any more, but the median rate fell by 5%, and the two slower stores were fully busy. Marks probably helped when they happened to hit only those two. Moving leaders off a saturated store is now the balancer's job.

On 96 two-core machines, an overload of 184,000 changes a second caused no mark either. But the hottest copyset waited for its memtables to be flushed, and applied nothing for 3 s. Such a stall counted as a delay of the disk, and would have marked those stores if it had lasted. It no longer counts: a stalled leader still transfers its leadership to a follower that is not stalled.

In a simulation of 402 stores whose speeds differ by a factor of three, no load makes a store slow, and slow disks and links are marked within 1 s as before.

## Limits

- A slow disk in a saturated store is marked only once it takes six times the scheduling delay. It stalls every transaction, so that delay then falls, but this can take seconds.
- A disk or link that the load itself saturates still looks slow. On 96 machines, one store was marked for a disk delay of 188 ms while `verify` and a new layout ran together; whether its disk was at fault is unknown. Peers that pass such a delay to each other share their leaders, as before.
- A store with 15% of one core had ticks that were 2.3 s late. Its followers timed out, and it was marked for its pauses.
- Pauses below 600 ms no longer move leaders, however frequent.
