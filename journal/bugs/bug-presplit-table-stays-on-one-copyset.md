# A table that is split in advance stays on three stores

**Who found it:** [a benchmark of 400 stores](../measurements/separate-machines.md), whose 800 new shards were all on one copyset when their load ran.

**Cause:** in a cluster with data, pinned shards counted only if they outnumbered the target shard count. A layout for their load had to wait for up to 150 s, because moving data is costly.

**Fix:** four or more adjacent, pinned shards of one table on the same stores get a layout at once, which distributes them among the copysets and moves nothing else. It moves at most 1 GiB. Each shard is spread once in a term of the coordinators, since a later layout for the load may gather some on purpose. The link index pins at most three shards of a table.

**Test:** `TestTableThatIsSplitInAdvanceSpreadsInClusterWithData`: before the fix, one store had all 24 shards after 45 s, with or without load. On six local stores with 120,000 pages, that layout began 2 s after the start of `bench small-transactions`. The earlier build began none during the benchmark.

**Cost:** these moves are not throttled. Like other small corrections, they wait while a store is slow.
