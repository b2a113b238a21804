# The ranking views lag with cold data

**Who found it:** [benchmarks](../measurements/separate-machines.md) of 30 stores, on which they lagged by ten minutes.

**Cause:** the second stage reads each cell that it changes. Once the index exceeds the worker's cache, those are [reads of the stores' disks](../decisions/ranking-views.md#a-large-index).

**Status:** open. It needs a design with fewer reads, and none was tried.

**Test:** `TestReadsPerLinkDoNotGrowWithTheIndex` counts reads, not time. With the same cache, a link costs 0.13 reads among 200 targets, and 1.98 among 10,000.
