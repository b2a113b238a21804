# The disk reserve

## Problem

Nothing asked how much space was left. Replicas fill at the same rate, so all stores exited together, and could not start again because a start writes a log segment.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What is the reserve a share of? | The store's files plus the free space | The file system: a laptop with 4 GB free of 500 would refuse its first page. |
| Who refuses? | Every leader, once any shard needs a full disk for its quorum | Each leader for its own disk: a page expands to rows on all stores. Any full store: one disk of 400 would stop ingest. |
| How does a compaction ask? | At each write; it is discarded at the floor | By the size of its inputs: after a mass deletion the output is small, and that is the compaction that must run. |
| What does a full follower do? | Drops appends, and lags | Waiting in the log writer also blocks its votes and the deletion of its replicas. |
| How does a store start on a disk that is full? | It deletes a preallocated file | |
| When does a pin yield? | While a disk is low and still filling | Whenever it is low: a full cluster could not be backed up. |
| Where is expansion admitted? | In the gateway, in a window like that of bulk loads | In the store, which does not know what a link is, and would refuse the ordinary pages of the same request. |

## What failed

- **Compactions used up the reserve.** After splits, rewriting one shard frees nothing while another has the same files. Two of three stores ended at 24 and 33 MiB, with a reserve of 189. Now such a compaction is not installed below half the reserve. The next run ended at 210 to 225 MiB. We inferred the cause from the floor at which they stopped.
- **A leader that could not append kept its shards.** The planner gave them moves, which need the log, and so no transfers. The harness's `full_disk/failing_writes` found it. An exhausted store now hands over by itself.

## Results

Real processes, each store on a tmpfs of its own. One run each, on a busy machine.

| Scenario | Before | After |
|---|---|---|
| A crawl fills three 600 MiB disks | 67 exits in 91 s, no query, no restart | 429 and no exit; `verify` passes; three more stores take half the replicas |
| Another program fills one disk, then all; the cluster restarts | 31 exits, no query while full | Ingest goes on with one full; queries with all; writes resume by themselves |
| 200 trap pages, 9 MB, on 1,500 MiB disks | 30 exits; another page is not indexed in 20 s | Other pages take 0.5 and 0.9 s, until the trap has filled the disks; then 429 |
| An export at 50 KB/s during a crawl, on 1,500 MiB disks | The disks fill, 15 exits | The pin yields with over 750 MiB free. Deleting pages then frees 400 MiB. |

The expansion window has a price for input that consists of large pages. 2,500 of the `large-pages` workload were indexed in 5.2, 5.7 and 6.2 s before, and 9.2, 6.2 and 5.1 s after, in alternating runs at a load average of 37 to 49. That is too noisy to size it.
