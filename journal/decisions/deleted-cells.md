# Scans over deleted cells

## Problem

After a target lost 9.9 million of its 10 million links, every query for its first page took 2.0 s until garbage collection. With 4 million, only the first did. The leader's gaps (`internal/storage/mvcc/gap.go`) were meant to skip such spans.

## Causes

They were found by reading the code, and fixed together, so the share of each is unknown.

| Cause | Fix |
|---|---|
| A scan stops after 100,000 cells, and each page became a gap. Four clients at different timestamps made up to 396, for 128 slots. | Gaps are disjoint, and a page joins the gap that it continues. |
| A gap served only scans at or above the timestamp of the scan that found it, and replaced older gaps. Concurrent clients so lost theirs. | A gap is valid from its newest deletion on. |
| A scan above the shard's stable timestamp recorded nothing. A list that spans shards takes its timestamp from the first. | It records the gap as of the stable timestamp. |
| The search for later writes reads every run that has any. Once the deletions were merged with later writes, it stepped over them again, uncounted. | A scan that finds a whole gap still empty renews its timestamp. |
| A split or an election discarded the gaps. | They belong to the replica, and a split copies them. |

## Result

`bench many-inlinks --inlinks 10000000 --duration 48s --gc-retention 1m`, one run at a load average of 40 to 100, with all checks passed:

| First page | p50, ms | p99, ms | Slowest, ms |
|---|---|---|---|
| Before the deletions | 1.6 | 3.3 | 9 |
| After them | 2.1 | 10.6 | 2,417 |
| After collection | 1.6 | 7.0 | 14 |

The first query still stepped over all the cells, and so did the first on each new leader.

## The first query

Each replica now samples one deletion in 8,192. The leader scans the sample's group from its start, from each of its gaps and from the sample, each time up to the first existing cell. Among existing cells that is two seeks, and a deleted span is stepped over once. After 32,768 steps it proposes its gaps, which become part of the shard's state.

The first version scanned only from the sample and from the gap before it. With 3 million links the slowest query still took 329 ms, at a load average near 100. A log of the scans showed why: deletions arrive out of order, so a gap ended at a link whose later deletion was not sampled. Nothing joined the gaps, and there was a new one for about every 35,000 links.

With the gaps joined, one run of `bench many-inlinks --inlinks 3000000 --duration 12s --gc-retention 1m` on a busy machine had a slowest query of 17 ms after the deletions, and passed its checks. Its first scan took 49,000 steps. 10 million links were not run.

Probes read 300 ms below the stable timestamp. A gap serves no scan below its newest deletion, and a list that spans shards may have an older timestamp than this shard.

If a span loses its cells in random order, it has no long gap until the last ones go. A query in the next 0.2 s a million cells is then still slow. That was not measured.

## Not built

- A mark on each section of a file that holds only deletions. The values that they hide are in other runs, so nothing can be skipped until both are merged.
- A compaction that puts hidden versions in a run of their own, which current reads skip. It would serve any order of deletions, but rewrites a partition twice within one retention period.
