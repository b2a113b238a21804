# A block of the target of large pages took a worker past its memory budget

**Who found it:** a model testing [the fix of a worker's minimum memory](bug-worker-exceeds-minimum-memory.md).

**How it showed:** pages had 15 MiB of links to one domain, which was then blocked or unblocked. With `--memory 512MiB`, the worker's resident memory peaked at 515 to 563 MiB for 14 pages on one store, and at 764 MiB for 40 pages on eight. No answer was wrong.

**Causes and fixes.** The gateway admits few such pages at once, but a sweep notifies many. The last column is the peak in MiB over two blocks and two unblocks of 24 pages on six stores, with that fix and those above it. It was 656 without any. Each figure is one run, on a machine with a load average of 140 to 320.

| Cause | Fix | Peak |
|---|---|---|
| All shards answered a `BatchGet` at once with whole values, and the batch's limit was checked afterwards. | A get of more than two keys first cuts values to 1 MiB, and reads the cut ones again two at a time, up to a limit that the observer lowers. | 686 |
| The rewritten versions did not count as writes, so two such pages shared a batch. Decoding reserved twice a page's size. | They count. Decoding reserves at most the limit of a page's links. | 551, 492 |
| A commit kept the values that it had read, and a second copy of its largest row. | It drops both. | 536 |
| Each level of a bisection read and discarded 64 MiB. | It reads 24 MiB. | 538 |
| One page's write buffer, its encoding and its requests are allocated faster than a collection ends. | A worker's slack is 192 MiB instead of 128. | 473 |

The first guess, the read, gained nothing by itself; a heap profile showed the rest. With all fixes, 14 pages on one store peaked at 455 MiB, and 40 on eight at 492. The collector's limit is still soft, and the first responses of a get still grow with the number of shards, by up to 3 MiB each.

**Not tried:** stores could return the length of a large value in its place, which would reject a batch without reading any of it.

**Tests:** `TestOversizedBatchIsRejectedBeforeAllVersionsAreRead`, which now counts the bytes on the connection, `TestRewrittenVersionsCountTowardWritesOfBatch` and `TestBatchGetReturnsLargeValuesUpToItsLimit`. None measures resident memory, which depends on the timing of the collector.

**Cost:** the first MiB of a value of that size or more is sent twice, and such values are no longer read from all shards in parallel. A worker with less than 1,280 MiB collects more often. Neither was timed.
