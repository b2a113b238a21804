# Concurrent batches of large pages took a worker past its memory budget

**Found by** a model testing [the fix for one batch](bug-second2-worker-exceeds-memory-under-block.md).

**Symptom.** 24 pages on six stores have 15 MiB of links each to one domain, which is blocked and unblocked twice. A worker with `--memory` of 768 MiB or 1 GiB exceeded it. No answer was wrong.

**Cause,** not profiled. A worker admitted a batch for each 256 MiB after the first, but one that rewrites such a page takes about twice that. The collector's slack covers one batch.

**Failed attempts.** Each peak is the resident memory of one run in MiB, at a load average of up to about 220 on 32 cores. The runs of the unchanged code stopped at the first command over the budget.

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

**Fix.** The worker counts the bytes that each run gets and writes. A run above 24 MiB needs a slot, of which there is one for each GiB of the budget. If none is free, the run is discarded, waits without any data or lock, and is repeated on a new snapshot. A semaphore weighted by bytes was not built: a run learns its size as it goes, so runs that each hold a part would wait for each other, and the wait would count toward their timeout.

Peaks over all four commands, at a load average of 125 to 225:

| Budget | Batches | Large ones | Peak | Before the fix |
|---|---|---|---|---|
| 768 | 2 | 1 | 685, 676 | not repeated |
| 1,024 | 3 | 1 | 913, 841 | 1,109 |
| 2,048 | 7 | 2 | 1,292 | not measured |

The collector's limit is still soft, and `--concurrency` still overrides the budget.

**Tests.** `TestConcurrentLargeRunsHoldMemoryOfOne` measures the live heap beside three runs of 48 MiB: 146 MiB for reads and 169 MiB for writes without the fix, and it requires under 96. It replaces a test that only compared constants. `TestWorkerMemoryLimitLeavesSlackForCommitOfLargestPage` fails without the collector's larger slack. It checks the limit that the runtime gets, since the overshoot itself depends on the collector's timing.

**Cost.** The default budget runs four batches above 24 MiB at once instead of 15. A refused run repeats its reads, and its `Observe` is called again. Each write passes one more call and a counter, which was not timed. The whole script took 184 s at 1 GiB, beside a run of 165 s without the fix.
