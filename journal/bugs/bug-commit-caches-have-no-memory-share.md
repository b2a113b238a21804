# Commit caches and lock tables have no share of `--memory`

**Who found it:** a model reading [the journal](../decisions/memory-budget.md).

**How it showed:** they held about 70 MB in a saturated store of 512 MiB. Separately, a worker [grew to 1.7 of its 4 GiB](../measurements/growth.md) in an hour without levelling off.

**Cause:** each leader kept two generations of up to 200,000 cells, whatever the budget and the number of shards were. The rows of large locks had a budget already, but a leader's hash table of locked cells never shrank from its peak.

**Fix:** the commit caches of a store share 1/32 of its budget. Each maintenance pass, every 100 ms, evicts generations until they fit, the largest cache first. A sparse lock table shrinks within 3 s.

**Tests:** `TestCommitCachesShareTheMemoryOfStore` measured 15 MiB against a share of 4 before the fix, and `TestLockTablesShrinkAfterTheirLocksAreReleased` 8 MiB without a lock.

**Cost:** after an eviction, older transactions check their conflicts in the engine. The caches can exceed their share by the commits of one pass. The resident memory and the throughput of a saturated store were not measured again.

## The worker has no leak

One worker with 4 GiB ran `recrawl` at 1,000 changes a second on 300,000 pages. These are heap profiles after a collection, in MiB, with the ballast of 128:

| Minute | 2 | 5 | 8 | 11 | 14 | 17 | 20 |
|---|---|---|---|---|---|---|---|
| Live heap | 619 | 784 | 833 | 847 | 852 | 850 | 871 |
| The ranking stage's cache | 275 | 434 | 500 | 512 | 512 | 512 | 512 |

The growth is that cache, which doubles by bucket up to its limit of 512 MiB. The remainder stayed between 325 and 360 MiB. Go's collector lets the heap reach twice the live size, which is the 1.7 GiB of the earlier run; this one was at 1.55 GiB. `TestCacheReturnsOnlyTheLastValueOfAKey` checks the limit. The run had no faults, and would miss a leak below about 2 MiB a minute.

The test of the caches first counted the lock tables too, and failed in about one of 150 runs on two cores, by the 36 KB of those that the profile had sampled. It now counts only the caches, against the same limit.
