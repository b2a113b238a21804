# The cost of the fixes, as measured on d713b7b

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

## On 2d28b14

Medians and ranges of three runs of 2d28b14 that alternated with three of 997f42e, on one 32-core VM. Its host was busy: the runs of 2d28b14 waited 20 to 154 s for its CPUs, and the others 22 to 62 s. The ranges overlap, so these runs do not determine the cost. The comparison above, on a less busy host, had one store 25% lower, and small transactions 22% lower. The fixes after 2d28b14 have not been measured.

| | 2d28b14 | 997f42e |
|---|---|---|
| **Three stores:** `cutwater bench --rate 10000 --duration 30s --seed 9401` | | |
| Changes per CPU-second | 1,859 (1,745 to 2,238) | 1,973 (1,826 to 2,316) |
| Freshness p99 | 0.55 s (0.46 to 0.57) | 0.57 s (0.35 to 0.58) |
| **One store:** `cutwater bench --stores 1 --preload 20000 --rate 5000 --duration 12s --gc-retention 5s --seed 9402` | | |
| Changes per CPU-second | 2,340 (2,124 to 2,541) | 2,687 (2,344 to 2,976) |
| Freshness p99 | 0.32 s (0.32 to 0.33) | 0.32 s (0.31 to 0.32) |
| **Three stores:** `cutwater bench small-transactions --duration 8s --seed 9403` | | |
| Transactions per second | 30,358 (25,996 to 33,030) | 26,466 (25,605 to 37,394) |
| Transactions per CPU-second of the cluster | 6,594 (5,284 to 7,198) | 5,723 (5,005 to 6,966) |
| Latency p99 | 67 ms (59 to 76) | 88 ms (53 to 93) |
