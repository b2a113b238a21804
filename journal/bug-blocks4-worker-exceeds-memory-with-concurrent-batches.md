# Concurrent batches of large pages take a worker past its memory budget

**Open.** Found by a model testing [the fix for one batch](bug-second2-worker-exceeds-memory-under-block.md).

**Symptom.** 24 pages on six stores have 15 MiB of links each to one domain, which is blocked and unblocked twice. A worker with `--memory` of 768 MiB or 1 GiB exceeds it. No answer was wrong.

**Cause,** not profiled. A worker admits a batch for each 256 MiB after the first, but one that rewrites such a page takes about twice that. The collector's slack covers one batch.

**Attempts.** Each peak is the resident memory of one run in MiB, at a load average of up to about 220 on 32 cores. The runs of the unchanged code stopped at the first command over the budget.

| Code | Budget | Batches | Peak |
|---|---|---|---|
| Unchanged | 768 | 2 | 870, 903 |
| | 1,024 | 3 | 1,039, 1,036 |
| A slack of 192 MiB for each batch | 768 | 2 | 1,100 |
| | 1,024 | 3 | 1,032 |
| That, and a batch for each 512 MiB | 768 | 1 | 665 |
| | 1,024 | 2 | 1,029, 1,067 |
| | 1,536 | 3 | 1,425 |

Neither was kept. The first gains nothing. The second still exceeds 1 GiB, and lowers the batches of the default budget from 15 to 8 for pages of any size.

**Not tried:** admitting batches through a semaphore, weighted by the bytes that they read and held until their secondary rows are committed.

**Test.** `TestConcurrentBatchesOfLargePagesFitMemoryBytes` is expected to fail. It only compares the default concurrency with the measured size of a batch, so a fix by a semaphore has to replace it.
