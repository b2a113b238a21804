# Repeated work on the transaction path

## Problem

Requests and applies cost the stores 146 µs a change. Much of that was work done twice. A claim read the two page versions that the conditional write had just handled, and encoded the same patch again. A repeated sum searched every run again, and so did the rollup that it asked for. A prewrite decoded each row key five times.

## Method

CPU profiles of three stores at 10,000 changes and 1,000 queries a second, without ranking views, on 8 cores of a busy 32-core AMD EPYC VM. Each column is one verified run, in µs a change. The first ran for 40 s, and the others for 25 s without PGO. Unchanged code varies by 10 to 30% between them. The last two also have a faster block decoder, which is part of the fall in the first two rows.

| Stage | `fef38c3b` | Prefetch | Sums, one pass | Lazy index, lone reads, collector |
|---|---|---|---|---|
| Comparing pages, and claims | 41 | **31** | 23 | 23 |
| Queries and rollups | 38 | 41 | **31** | 27 |
| Decoding, validating, hashing and summarizing prewrites | 17 | 18 | **14** | 15 |
| Conflict checks, locking and unlocking | 4 | 5 | **3** | **2** |
| Other applies, on three replicas | 29 | 30 | 28 | 28 |
| Sending responses | 10 | 11 | 13 | **9** |
| Go's mark workers | 7 | 9 | 8 | **4** |
| Total | 146 | 145 | 120 | 108 |

## Changes

| Commit | Change | Notes |
|---|---|---|
| `541dbc30` | A conditional write prefetches its claim's cells | It serves 95% of the crawl's rows, 97% on 24 stores, 70% with `large-pages` and 21% with `hot-pages`; the last two count the ranking queue's rows too. The commit also turns off heap profiling without `--debug`, whose samples cost 2 µs. |
| `d2b49d35` | A sum extends a cached one | Rollups fell from 3.0 to 0.5 µs. The benchmark's freshness probes repeat their sums, and so gain more than its queries. |
| `490bc27e` | Hashes and samples are taken during validation | |
| `f12e3468` | A large lock is indexed only once others look in its rows | It gains only where batches do not overlap, as with one active worker. |
| `53e7c577` | A lone read sends its own response | Time in `futex` did not fall, so this gain is doubtful. |
| `cb9f74c9` | Stores of 2 GiB or more collect at 60% instead of 30% | Their heap grows by up to a quarter, within `--memory`. |

Neither cache has an invalidation path. A prefetched row is current unless one of its cells has a lock, or an entry in the commit cache that prewrites already check. A sum at the stable timestamp never changes. It is unusable below the safe point, since a collection drops all deltas of a counter whose sum is zero there.

## Roofline and what is left

A leader needs three passes over a batch, or 6 µs on an idle core. It now makes four: to validate, to summarize, to commit and to flush. Building the keys alone takes 45 ns a row in a loop, and twice that in the cluster. No function of this path is above 5 µs by itself.

| Not built | Estimate | Why |
|---|---|---|
| A target's count derived from its link rows, for 26 keys a change instead of 42 | 25 µs | A sum would span rows, which a split can separate. Collections, feeds, backups and repair would each need a second rule for counters, and sums would still search every run. |
| Memtable entries built at the prewrite, and stamped at the commit | 3 µs | It doubles the memory of locks. |
| Followers defer conditional writes; notifications stored by batch | 2 µs each | Followers must still decode the rows for their notifications. |

## Tried and dropped

Escaping keys in branch-free blocks of 64 bytes took 38 ns a row instead of 45 to 47, which is 1.5 µs a change.

Small transactions do not gain from waiting. With 1,000 synchronous clients a store's batch already takes about 10 ms, and holds as many changes as the clients can supply. Runs of 6 s, per cluster CPU-second:

| Option | Without | With |
|---|---|---|
| 5 or 10 ms between a busy store's batches | 3,901; 3,729 | 4,046; 3,771 |
| 4 ms between a busy client's messages, and up to 5 ms between its timestamp requests | 4,432; 4,275; 3,700; 3,766 | 3,352; 3,833; 3,845; 3,744 |
| The same, and gets of a busy shard always wait for its next entry instead of a probe | 4,250; 4,012; 3,980 | 3,913; 4,691; 4,378 |

Their profile is flat. The coordinators have 27% of the CPU. Of the stores' part, applies are 18%, system calls 16%, reads 14% and evaluation 8%. `ececcbfc` removed several allocations from each write, for no gain beyond the noise.

At `cb9f74c9`, without PGO, they did 3,649, 3,834 and 3,999 per CPU-second, alternating with 4,291, 4,262 and 3,999 for `e3957db`. The target of 1.2 times that build is missed.
