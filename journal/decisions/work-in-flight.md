# Bounding the work in flight

## The problem

On 12 stores of unequal speed that were offered 16,000 changes a second, 24 workers indexed 7,673 and 3 workers 13,365. A worker's window never fell below four batches, and any backlog activated more workers. Runs took 3.3 s and held 1.7 million locks, so busy stores looked slow, lost their leaders and their claims, and the work was repeated.

With cold data, the ranking stage stopped altogether. Its 16 runs of 4 MiB timed out after 60 s, and were repeated at the same size, without a line in the log.

## Who sets the bound

| Option | Verdict |
|---|---|
| Stores grant credits, and the coordinator divides the smallest grant | Not built. A store knows its rate only while it is saturated, and does not know its share of a batch. The grant would be 250 to 850 ms old, and absent during a failover. |
| One window for each observer, in the coordinator | Not built. It has the same delay. Observers would still compete, so it needs the rule below anyway. |
| A target above a measured base latency, as in TCP Vegas | Not built. Under a lasting overload, the base is either stale or rises with the queue, and two observers then raise each other's. |
| **Each worker keeps in flight what the stores finish for it within a target, plus a fixed share** | Kept. The windows add up to the cluster's rate times the target, with no message. Competing workers and observers converge to the ratio of their shares. |

The target is one round plus 0.4 s, so 0.64 to 0.85 s, plus the network's delay. A flat 0.5 s would be below the latency of a healthy cluster of 400 stores. The share is one batch for six assigned stores, so it belongs to the cluster and not to the number of workers.

The rate is the highest of the last 2 s. A queue delays every batch, and a paused store only some. The age of a sample counts from the start of the newest, so the batches that waited through an outage do not shrink the window.

`observer/internal/congestion` simulates 400 stores with FIFO queues, whose speeds differ twofold. The slowest can serve 250 batches a second.

| Case | Result |
|---|---|
| 195 batches a second, which is 300,000 changes | No backlog after 3 s |
| 500 a second, 4 workers | 238 to 258 in each second; the slowest batch takes 1.24 to 1.30 s |
| The same, 100 workers | 240 to 260; 1.41 to 1.62 s |
| 150 a second, one store always paused for 300 to 800 ms | Over 95% of the offered rate |
| A latency of 1.5 s without a queue | Over half of 195 |
| A second observer with a tenth of the workers | 30 to 70% of the throughput |

## What failed

- **The batches in flight divided by the latency** overestimated the rate twofold when the earlier batches were about to end. The rate now counts the batches that did end.
- **A target without the network's delay.** With 20 ms added to each round trip, a batch took 0.73 s without any queue, and rows waited for the window at 9,300 of 10,000 changes a second. Twelve times the fastest recent allocation of a timestamp is now added. In one more run the window had room, but only 4,900 a second were indexed: the gateways refused the rest while the queues were empty. That cause is open.
- **A least window of two batches** left six workers with 12, on stores that finish 10 a second.
- **Congestion by the fastest batch.** One fast batch near the end of a drain activated a dozen workers. The mean now decides, unless memory limits the worker.
- **Counting the whole commit as the stores' time** would let a worker without enough CPU take itself for congested, and so never get help. Only the waits for responses count, and they must exceed the worker's own time.
- **Counting all time in reads as the stores'** would have limited an observer with one read for each row to one worker. The first 25 ms of a read are now its own time.
- **Ending a claim round one tick after twice the median** cut the mean batch to 736 of 1,536 rows under overload, and the slowest store got the fewest claims. A round now waits after the median for as long as the fastest recent commit took.

## The size of a run

A run that waits for the stores for over 4 s scales the next ones down in proportion, and a full run that is faster doubles them. The scale applies to the rows of a batch, or through `GetRunScale` to the bytes of a ranking run. A timeout is logged. It does not count toward quarantine if over half of the run was spent in queued reads. An endless loop of fast reads still does.

The ranking stage has no window, since its 64 buckets bound its runs in the whole cluster.

On 96 stores at 112,000 changes a second, it made 17 runs a second of three buckets, which took 0.96 s each, and it lagged by 8 s. By the profile, about a tenth of that time was the worker's CPU. The busiest bucket gets an estimated 2 MB a second, and shared the 4 MiB of a run with three others. So buckets now share a run only while their last runs had 2 MiB together. One bucket for every run was not built: it would quadruple the messages of a small cluster.

The busiest bucket still limited 96 stores to about 110,000 changes a second. Its run of 4 MiB spent 1.2 to 2.5 s in `Observe` and 0.5 s in its commit, and the next began about 0.5 s later. Even small runs spent 0.4 s in `Observe`, because the counter and the scan wait for every first-stage transaction that has locked the bucket. A run that takes only old cells now waits for neither. One lone bucket in each worker gets 8 MiB, and an incomplete run is followed without a wait for the schedule. The gain is not measured: a local run with smaller limits showed no difference, and was itself limited by refused ingest. The bucket remains serial until it has stripes.

## Reads of a retry

A round reserves 32 start timestamps on one snapshot. The rows beside a conflict run again on that snapshot, with the cells of their claim. `Observe` owns the bytes that it gets, so a hash shows whether they are still intact; a copy of every value would cost each run an allocation of 7 KB a page. Late claims run on the snapshot of their own round, half a tick after they arrive. When they waited for the next round, they set the p99.

## Ticks and rounds

At 4,000 changes a second on 12 stores, each store sent 566 messages and made 73 fsyncs a second. The link observer caused about 12 of the responses. Ingest was never paced: a gateway got a request every 250 ms, and took each gap for a pause. A conditional write to eight shards now always waits for the next tick. That left 485 messages and 35 fsyncs.

Longer ticks were tried on a busy host, one run each. They save CPU only far below the limit, so the schedule is unchanged.

| Tick in ms, ticks in a round | At 5,000/s: store CPU in µs a change; p99 in s | At 8,000/s |
|---|---|---|
| **50, 6** | 501; 1.11 | 390; 1.91 |
| 75, 4 | 444; 0.93 | 398; 2.26 |
| 100, 4 | 385; 1.18 | 395; 3.47 |

## Batches for each worker

On 96 stores at 112,000 changes a second, 28 workers made 105 transactions a second of 1,065 rows. Each worker sends to every store in every round, so a worker with eight cores now takes four batches a round instead of two. On three stores and 16 busy cores, two alternating pairs of `bench --saturate` gave 2,063 and 2,073 changes per CPU-second, against 1,921 and 1,936.

## Measurements

160115b5 and 750b2cb7 alternated on a 32-core AMD EPYC VM, and passed `verify`. The first already forced no elections of busy stores, and neither had admission by the drain rate. 16 cores ran the 12 stores of unequal speed, and the others `bench --saturate --duration 20s --preload 50000` on three stores.

| | Before | After |
|---|---|---|
| Store CPU at 5,000/s, µs a change | 485, 467, 476 | 438, 383, 397 |
| Indexed of 16,000/s, during 22 s | 15,933, 10,606, 14,431 | 7,096, 15,726, 15,460 |
| Locked rows at most, thousands | 429, 958, 727 | 501, 666, 571 |
| Three stores, changes a second | 27,852, 30,880, 32,164 | 30,702, 33,173, 32,314 |

The first line is a gain, which is the paced ingest's. The rates under overload do not differ beyond the noise: once busy stores keep their leaders, a long queue costs mainly latency. In the slowest run a change cost twice the usual CPU; its cause was not found.

## What is left

- A change is visible only once the locks of all overlapping batches are gone, so near the limit the prewrite counts twice in its freshness. Pushing the bounds of locks would remove that.
- A shorter queueing time than 0.4 s was not measured.
- The rows of a batch that fails for another cause than a conflict are read again.
