# Scans over deleted cells

## Problem

After a target lost 9.9 million of its 10 million links, every query for its first page took 2.0 s until garbage collection. With 4 million, only the first did. The leader's gaps (`internal/mvcc/gap.go`) were meant to skip such spans.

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

The first query still steps over all the cells.

## Not built

- A mark on each section of a file that holds only deletions. The values that they hide are in other runs, so nothing can be skipped until both are merged.
- A background scan after many deletions. It would take the first query's cost away, but spend it on every deleted span, and most are never read.
