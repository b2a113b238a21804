# The cost of the fixes, as measured on d713b7b

[docs/performance.md](../docs/performance.md#the-present-code) has a later comparison, on a busier host.

Medians and ranges of three runs of d713b7b that alternated with three of 997f42e, on one 32-core VM. The runs of d713b7b waited 3 to 25 s for their host's CPUs, and the others 1 to 4 s; the longer waits go with the worse figures.

| | d713b7b | 997f42e |
|---|---|---|
| **Three stores:** `cutwater bench --rate 10000 --duration 30s --seed 9301` | | |
| Changes per CPU-second | 2,105 (2,083 to 2,131) | 2,071 (1,748 to 2,213) |
| Freshness p99 | 0.46 s (0.44 to 0.47) | 0.44 s (0.38 to 0.58) |
| **One store:** `cutwater bench --stores 1 --preload 20000 --rate 5000 --duration 12s --gc-retention 5s --seed 9302` | | |
| Changes per CPU-second | 2,209 (1,856 to 2,536) | 2,956 (2,735 to 3,143) |
| Freshness p99 | 0.33 s (0.31 to 0.62) | 0.32 s (0.31 to 0.32) |
| **Three stores:** `cutwater bench small-transactions --duration 8s --seed 9303` | | |
| Transactions per second | 30,983 (29,475 to 33,783) | 39,731 (37,723 to 39,942) |
| Transactions per CPU-second of the cluster | 6,406 (6,194 to 7,494) | 7,604 (7,116 to 7,769) |
| Latency p99 | 66 ms (62 to 69) | 51 ms (51 to 55) |
