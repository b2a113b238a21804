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
