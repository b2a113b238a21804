# What the fixes of v0.5.0 cost

Three alternating runs each of v0.4.0 and of aded2bb1, on an otherwise idle machine with 32 cores of an AMD EPYC:

```sh
cutwater bench --rate 10000 --duration 30s --gc-retention 10s --seed 4411
```

| Figure | v0.4.0 | aded2bb1 |
|---|---|---|
| Changes per CPU-second | 1,936, 2,715, 2,454 | 1,966, 2,357, 2,469 |
| p99 freshness, ms | 644, 496, 500 | 596, 508, 506 |
| Disk writes per change, bytes | 19,198, 18,530, 18,904 | 19,339, 18,394, 18,674 |

Every run passed `verify`. Each median lies within the range of v0.4.0, which is too wide to show a cost under about 20%. The runs cover only plain ingest and queries. The costs to backups, loads, takedowns and recovery are in [each bug's file](../bugs), and were not timed.
