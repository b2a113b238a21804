# A worker exceeds its minimum of 512 MiB on the largest pages

**Who found it:** a model measuring nodes under overload.

**How it showed:** `bench/memory.py large-pages` reached up to 102%, and only 82 to 85% in three later runs: it indexes each page once. Eight pages of 15 MiB that were crawled again and again with other links, through two gateways for 25 s, took the worker to 103, 108 and 114%.

**Causes and fixes:**

| Cause | Fix |
|---|---|
| A batch kept up to 128 MiB of versions while it built its writes. | A batch of several pages is bisected above 64 MiB of versions. |
| The limit of 32 MiB on writes was checked before a page, which can add 64 MiB. | It is checked after each page, unless that page is alone. |
| The write buffer doubled, up to 128 MiB for 64 MiB of writes. | From 16 MiB it grows by a quarter. |
| The collector's slack, 15% of the budget, was less than that one allocation. | A worker's slack is at least 128 MiB. |

With the first three, the same load reached 85, 89, 95 and 98%. With all four it reached 84, 86, 86 and 94%. The machine had a load average of 30 to 260. The collector's limit is still soft.

**Tests:** `TestBatchNeedsNoMoreMemoryThanOneLargestPage` and `TestLargeArenaHasLittleUnusedCapacity`. They check the bounds, since resident memory depends on the timing of the collector.

**Cost:** batches of large pages are bisected and read again sooner. Those runs committed 41 to 44 pages, against 46 to 48 before. A worker with less than 853 MiB collects more often.
