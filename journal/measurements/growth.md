# An hour of load, and twenty times the data

The result files are `hour-4-stores` and `cold-*` in `bench/results`. Each is one run without PGO, and passed its checks.

## An hour with cold data and faults

7c9f0958 ran `recrawl` at 1,000 changes a second on 300,000 pages. It had four stores with `--memory 512MiB --split-bytes 64MiB`, 128 MiB of log, 60 s of retention, and run files that were evicted every 0.1 s. A fault came every four minutes: one or two stores, both workers, each coordinator or the gateway was killed, or a store was paused for 40 s. `verify --replicas` passed afterwards.

| Mean of five minutes | 10 min | 20 | 30 | 40 | 50 | 60 | Peak |
|---|---|---|---|---|---|---|---|
| Data of a store, MiB | 735 | 745 | 739 | 749 | 749 | 743 | 785 |
| Its log, MiB | 156 | 154 | 157 | 158 | 160 | 157 | 165 |
| Its run files | 311 | 348 | 348 | 355 | 346 | 342 | 388 |
| Garbage, % | 19 | 19 | 19 | 19 | 19 | 19 | 24.7 |
| Most runs | 16 | 16 | 16 | 16 | 16 | 16 | 20 |
| Resident MiB: store | 360 | 364 | 333 | 346 | 335 | 314 | 438 |
| Gateway | 631 | 631 | 229 | 247 | 226 | 231 | 2,104 |
| Coordinator | 115 | 138 | 161 | 144 | 142 | 185 | 192 |
| Worker | 761 | 829 | 1,258 | 822 | 1,649 | 1,126 | 1,724 |

The stores are flat. A coordinator's memory rises for about 20 minutes after each start, and then stays near 190 MiB. A worker's rose between its kills, to 1.7 of its 4 GiB; its ranking cache may take 0.7 GiB, and the run does not show a final level.

**The run says little about freshness.** Other work kept the load average of its 16 cores between about 70 and 250. The median was 0.65 s, but the p99 was 60 s, with four spans of 34 to 110 s in the first 34 minutes. Three of them did not begin at a fault, and none was examined. The last 20 minutes had at most 8.6 s.

## Twenty times the data

`bench cold --stores 1 --memory 1GiB --split-bytes 256MiB --rate 3000 --query-rate 500` ran on eight cores after an initial load, with 2 ms reads and evicted files. The runs lasted 30 or 45 s.

| Live pages | Four views: 0.1 M | 2 M | With the ranking views: 0.1 M | 2 M |
|---|---|---|---|---|
| Store CPU a change, µs | 492 | 472 | 689 | 1,083 |
| File reads a change | 1.1 | 1.4 | 2.7 | 6.8 |
| Freshness p99, s | 0.58 | 0.65 | 0.63 | 0.70 |
| Count p99, ms | 22 | 36 | 30 | 41 |
| Ranking lag p99, s | | | 12 | 35 |
| Most garbage, % | 12 | 2 | 11 | 2 |
| Peak resident MiB of the store | 718 | 672 | 710 | 705 |

The large index needed no collection in so short a run, so its CPU is understated. With the ranking views, CPU rises by 57% against a limit of 30%, because [their reads](../decisions/ranking-views.md#a-large-index) no longer hit the workers' cache. Before large gets were limited, the same two runs had a p99 freshness of 7.7 and 13.8 s.
