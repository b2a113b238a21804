# One memory budget for each node

`--memory` sized only a store's engine. The other roles had fixed limits and no total, and Go's collector knew of no limit.

## Design

Every fixed limit already suited a node of about 4 GiB: a 2 GiB engine, 256 MiB of prewrites, a 64 MiB log cache. So 4 GiB is the default, and smaller budgets scale those limits down. The defaults behave as before, except that a worker runs at most 15 batches at once.

I considered refusing requests while the live heap is high, and did not build it. The live heap is known only after a collection, so a burst is admitted whole before the signal moves.

## Measurements

`bench/memory.py`, with budgets of 512 MiB for stores and the worker and 1 GiB for the gateway. Figures are peak resident memory over the budget. The machine had a load average of 60 to 290 on 32 cores.

The first version scaled the limits and set Go's limit to 90%. Four scenarios stayed under 94%, but 256 clients reading one 15 MiB page did not. Each row is one run, and adds to the one above:

| Change | Gateway | Store |
|---|---|---|
| None | 385% | 1,459% |
| The gateway reserves memory by the page's link count, which costs it one more read; the store bounds its concurrent reads and unsent responses | 54% | 786%, and 628% in a second run |
| A read of a value's prefix copies only the prefix | 55% | 76% |

The second row's two changes were not measured apart. The heap profile found the third: a prefix read cloned the whole value, and the short slice kept it alive.

A store with 256 MiB reached 134% on the largest pages, so the minimum is 512 MiB.

## The ballast, and two wrong guesses

Ordinary ingest mostly peaked near 70%, but now and then at 107 to 126%. I blamed a follower that was catching up, and scaled Raft's windows with the budget. I then blamed the collector's lag, and lowered its limit to 85%. Seven runs with heap profiles did not reproduce it, and neither change ended it. Both stay as slack, with no gain measured.

The cause showed in an idle store, at 8% in two runs and 58% in a third: 256 MiB apart, the size of the ballast. `make` clears a large slice if any of its pages has been used before, which makes all of it resident. That happened in 1 of 60 starts of a worker. `strings.Builder.Grow` does not clear, and in the next 18 scenario runs the jump did not recur.

## Workers

With two batches of the largest pages a worker reached 96 to 112% in five runs, since a committed transaction keeps its buffer until its rows are unlocked. With one batch it reached 82 to 101% in nine. Those buffers have no bound of their own, only the 4 s timeout of the unlocking.

## A saturated store with 512 MiB

**Problem.** Its resident memory reached 692 MiB. The first guess, that the collector's ballast becomes resident, was wrong. At the peaks, heap profiles had 490 to 530 MB in use without the ballast, against the collector's soft limit of 403 MiB:

| Use | MB | Its share |
|---|---|---|
| Writes: the request, two selections of its rows, the command, its copy with a checksum, Raft's copy and the log's buffer | About 190 | 32 MiB, which counts one copy |
| Memtables and cached indexes | About 150 | 256 MiB |
| Commit caches and lock tables of the leaders | About 70 | None |
| Notifications and their checkpoints | About 35 | 64 MiB |

**Runs.** One store, `bench burst --rate 20000` for 35 or 50 s without its checks, on a shared machine. Each figure is one run, and each row adds to the one above.

| Change | Peak RSS, MiB | Store CPU, µs a change | KB written a change |
|---|---|---|---|
| None | 599, 641 | 537, 527 | 14.5, 15.1 |
| 8 MiB of writes in progress instead of 32 | 515 | 409 | Ended before its collections |
| `Batch.Select` allocates its result once | 544 | 471 | 14.1 |
| The engine gets 160 MiB instead of 256 | **458, 483** | 427, 414 | 15.7, 15.9 |

Appends to batches were 14% of all allocated bytes, but the gain of `Select` is within the noise. The smaller memtables cost 5 to 9% more disk writes, and only budgets under 704 MiB have them. The limits at 4 GiB are unchanged, and those between were not measured.

**What remains.** Commit caches and lock tables have no share, so a small store that leads many busy shards can still exceed its budget. A smaller cache would send more conflict checks to the disk.
