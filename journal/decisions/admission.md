# One admission controller, and a preallocated headroom

## Problem

A write passed seven checks in the store. Disk space had eleven purposes, four levels and two modes, and only transactions of 1 MiB or more reserved any. Followers dropped appends well before their disks were full, so a leader needed a way to withdraw entries, and that rewrote vote requests. Five disk bugs and three memory bugs were open. Most had one cause: the store tried to work in 24 MiB, and its 32 MiB ballast had no relation to what freeing space takes.

## Decisions

The rejected options were argued, not built.

| Question | Choice | Rejected |
|---|---|---|
| When does a follower drop an append? | When it does not fit | Earlier, unless a quorum needs it: the entries take the same space then or later, and the exception needed timers and two message fields. Never: a blocked log writer also blocks votes and removals. |
| What is preallocated? | One file, sized by the store's files and memtables | A fixed size: 2 GiB suits a large store, but not `demo`. Separate files for the log, flushes and compactions: three mechanisms, and small files would have none. |
| How is it released? | By truncation, when a write fails, and by little more than that write | Whole or in chunks: a program that keeps filling the disk takes each. |
| How does the log shrink? | Its retention follows its space, and its segments follow its entries | A release protocol and a shortage mode, as before |
| How does a store that was down catch up on full disks? | By a snapshot, which may use the headroom | Keeping its entries, which stopped deletions |
| Who accounts for other leaders? | The coordinators send the quota and the number of leaders on a disk | Credits in Raft's acknowledgements: exact, but disk policy in Raft again |
| When does a reservation end? | With the first quota 2.3 s after its write | At the response, when no heartbeat has shown the write yet |
| How is starvation avoided? | The last reservation may exceed the share | A record of the oldest waiter, as before |
| Who counts notifications? | The leader, in each prewrite | The client, as before: it listed 32 columns, and all others counted as observed. |
| Millions of notifications in one commit | Rejected beyond their share of memory | Spilling in the apply, which would read each row's earlier record on every replica |

The limits of a shard's backlog stay with its leader, as `Request.AdmitToShard`. Background writers name a `table.WritePolicy`. Backpressure for one shard and a budget of I/O belong in those two.

## What failed

- **The ballast regrew only above 32 MiB of free space.** Beside a program that took all free space every 50 ms, two of three stores fell from 30 and 102 MiB of ballast to 8 and 7 in 40 s. We inferred that it took the space of each rewritten file. A deletion now refills the ballast immediately. In one more run, two stores still fell from 70 and 103 MiB to 29 and 34, so such a program wins some of those races. Overwriting a preallocated file in place would end that, and was not built.
- **A transaction was limited to its leader's share.** That allowed 4 MiB on a filled disk, less than the deletion of a large page. The reservations of its prewrites already protect the disks, so the limit is the whole quota.

## Results

Three stores as real processes, each on a tmpfs, with a retention of 10 s. One run each, on a busy machine, before those two changes.

| Scenario | Result |
|---|---|
| A crawl fills 400 MiB disks | `wait` returns; `expire` deletes 47,800 pages in 10 s; writes resume; `verify --replicas` passes |
| Another program twice takes all free space beside 1.2 GB of runs, and one store is killed | `expire` deletes 283,366 pages in 132 s; the store returns and catches up; writes resume; `verify --replicas` passes |
| It takes all free space every 50 ms, and all coordinators reboot | A backup ends within 3 s. With e3957db it did not within 60 s. |

## Costs and limits

- An empty store preallocates 64 MiB instead of 32, and those with 1.2 GB of runs up to 150 MiB.
- A full follower that lags by more than its headroom cannot be in a quorum. No design can change that, since the entries do not fit.
- Writes that were admitted in the seconds before another program filled a majority of the disks must fit in the headroom and the truncated log. Otherwise their shard waits for space. A withdrawal covered some of those cases.
- A store without room for two copies deletes its replica for the snapshot. It does so only if [a quorum has its data](../bugs/bug-full-follower-deletes-second-copy.md).

## Stalls that remain

`test/replication/disk/exhausted_headroom_test.go` shows each of these in virtual time, in five runs of five. Another program has filled the disk in each, and each ends with added space or the return of the stopped store.

| Scenario | Result |
|---|---|
| One follower is full, 68 MiB are written, and another store stops | The shard commits nothing. If the leader stopped, it serves no read either. |
| A full follower returns with a lag of 24 MiB while another store is down | It catches up with about 30 MiB available, and deletions are rejected. In one run each, a lag of 20 MiB did that too, and 8 MiB did not. |
| The 68 MiB are deleted, with a retention of 5 s | The follower has not caught up two minutes later |
| An admitted entry does not fit on either follower | No later entry commits |
| The disk is filled after a backlog was accepted | Its runs are blocked |
| The program takes all free space every 50 ms, during 1 MiB of deletions a second | The available space falls from about 80 MiB to 44, and deletions are rejected. With one fill, the ballast stayed above 80 MiB. |

One run on real processes showed the first and the third: queries got 503, and after `expire` had left 3 MiB of runs on its peers, the follower still held 163 MiB and lagged. A full follower spends its headroom on ordinary writes, which the other two stores' quorum still admits, so none is left for the deletions.

Both need a cluster without a spare store, or a second fault within one move. With a fourth store, the coordinators replaced that follower in 1.4 s of virtual time (`TestFollowerWithoutHeadroomIsReplacedIfAnotherStoreHasSpace`).

`external-writer-shrinks-headroom` was the exception to those five runs: it showed with `GOMAXPROCS=6`, and in none of eight runs with 1 or 2. A store now refills its ballast right after each deletion of a file, so a program that polls every 50 ms rarely wins that race. The test therefore gives the program the space of every deleted file. `admitted-write-beyond-headroom-stalls-shard` is a regression, since e3957db withdrew such an entry.

Reads [continue](../bugs/bug-full-follower-stalls-shard-while-other-is-down.md) in the first row, and the fifth is [mostly fixed](../bugs/bug-backlog-stalls-on-externally-filled-disk.md). The third and the fourth row are fixed: see [the follower](../bugs/bug-exhausted-follower-keeps-deleted-data.md) and [the entry](../bugs/bug-admitted-write-beyond-headroom-stalls-shard.md).

## Two stalls that had no test

| Stall | Result |
|---|---|
| Observers write more than eight times their backlog. | Open as `observer-output-exceeds-disk-reserve`. No admission can know what an observer will write, and the accepted rows need that space in any order. |
| With full disks and a second store down, the sender of a snapshot restarts after the receiver has deleted its replica. | It does not stall: the sender offers its replica without a leader, and the receiver takes its bounds from the registry. In 50 runs of `TestShardCommitsOnFullDisksAfterRestartOfSnapshotSenderWhileStoreIsDown`, the shard committed after 2.4 to 5.1 s of virtual time. |

## Tests that were weaker for a time

The redesign left 64 MiB available in the fault `full_disk/one_store`, instead of 20. It has 20 MiB again, and the space of all disk faults now falls with each write; the system passed without a change. `TestGarbageIsFreedFromFileThatExceedsFreeSpace` is back as a known bug: the headroom makes its state rare, but does not remove it.
