# Earlier measurements

These runs were published in the manual of 5ddd1e8. They predate conditional writes, aligned rounds, partitions and layouts, and have not been repeated since. One row, the replay of one zstd frame or gzip member, came later, with [verified decompression](../decisions/compressed-input.md). Each section has its machine and its command.

## Rolling restarts

These are the worst values of three restarts of all ten processes at 1,000 changes a second, with no pause but the wait for readiness. No request failed. The cluster shared 24 cores of a VM whose load average was over 75. Freshness counts from the sending of a request.

| Being restarted | Ingest | Query | Freshness | The same after SIGKILL |
|---|---|---|---|---|
| Nothing | 1,140 ms | 75 ms | 1.5 s | |
| Coordinators | 317 ms | 167 ms | 0.8 s | 1,561 ms, 1,195 ms, 2.9 s |
| Stores | 398 ms | 186 ms | 1.2 s | 6,342 ms, 1,713 ms, 6.5 s |
| Workers | 299 ms | 100 ms | 0.8 s | 277 ms, 234 ms, 3.5 s |
| Gateways | 559 ms | 142 ms | 1.1 s | |

```sh
go test ./test/endtoend -v -run Rolling -rolling-rate 1000   # add -rolling-kill for the last column
```

## HTTP requests

`bench/endpoints.py` sends one request at a time to an empty `cutwater up`. It ingests 41,000 pages with 847,000 links first. This run was on a 32-core VM that other jobs kept at a load average of 60 to 80, so the times are pessimistic. [performance.md](../../docs/performance.md) has the throughput under concurrent load.

| Request | Response bytes | Median ms | Maximum ms | Runs |
|---|--:|--:|--:|--:|
| `ingest`, 20,000 changes | 180 | 954.9 | 1002.3 | 3 |
| `ingest`, 1 change | 176 | 8.3 | 23.5 | 50 |
| `ingest` of 1 change, then `count` with `indexed_through` | 103 | 190.3 | 237.0 | 20 |
| `wait`, nothing to index | 88 | 201.4 | 241.8 | 20 |
| `count` of the most linked URL | 103 | 1.5 | 7.0 | 500 |
| the same with `fresh=true` | 102 | 3.6 | 7.5 | 500 |
| `domain` | 144 | 1.0 | 2.6 | 500 |
| `inlinks`, 10 items | 1,391 | 1.6 | 8.7 | 500 |
| `duplicates`, 10 items | 487 | 3.5 | 9.7 | 500 |
| `inlinks`, 10,000 items | 1,187,339 | 23.3 | 45.9 | 20 |
| `duplicates`, 10,000 items | 279,131 | 11.0 | 15.4 | 20 |
| `page`, no links | 201 | 1.6 | 4.3 | 500 |
| `page`, 20,000 links | 1,149,072 | 8.4 | 13.1 | 20 |
| `lookup`, URLs: 1, views: 5 | 1,379 | 4.4 | 15.6 | 500 |
| `lookup`, URLs: 1,000, views: 1 | 100,934 | 15.5 | 18.4 | 20 |
| `lookup`, URLs: 1,000, views: 5 | 1,434,463 | 85.1 | 108.7 | 20 |
| `export/domains.jsonl` | 231,915 | 19.2 | 44.4 | 3 |
| `export/inlinks.jsonl` | 178,969,421 | 583.8 | 592.4 | 3 |
| `status` | 8,639 | 5.3 | 17.6 | 100 |
| `overview` | 3,764 | 0.3 | 6.5 | 100 |
| `verify` | 265 | 715.5 | 918.8 | 3 |

## Parsing and ingest

On one core of an AMD EPYC virtual machine, with `go test -run '^$' -bench . -cpu 1 ./crawl/...`:

| Operation | Time |
|---|---|
| Parse a 5.7 KB line of 45 links, sorted by target | 19–28 µs, median 21 |
| The same, unsorted | 26–40 µs, median 28 |
| Write that line | 5–6 µs |
| Resolve a normal URL; a simple relative one; one that needs the full parser | 50–57 ns; 135–166 ns; 4–8 µs |
| Find a domain | 53–56 ns |
| Read a 2.5 MB gzipped Heritrix crawl with 94 pages | 153–228 ms |

`time cutwater ingest FILE` against a default `cutwater up`, all on 22 cores that other programs were also using. A replay writes nothing, so it shows the limit of the command and the gateway.

| Input | Time |
|---|---|
| One line | 30–40 ms |
| The Heritrix crawl above | 0.18 s |
| 100,000 generated changes, 540 MB | 5.2 s, and 0.2 s more until indexed |
| The same as a replay, on 32 busy cores with one store: plain; one zstd frame; one gzip member | 1.5 s; 3.0 s; 3.4 s |
| 16 gzipped WARC files of Common Crawl pages, as a replay: 40,800 pages, 1.5 GB decompressed | 3.4–13.5 s, of which the command uses 36–49 s of CPU |

Parsing runs on all cores. One stream is decompressed on one core, so `ingest` reads one file per three cores at once, up to eight.

### Memory

Memory does not grow with the size of the input. Peak resident memory of `ingest` on 22 cores, under `prlimit --data=1610612736`:

| Input | Outcome | Peak |
|---|---|---|
| A WARC record of 2 GiB, gzipped | Rejected in 0.6 s | 25 MiB |
| A line of 2 GiB: gzip; zstd with a 128 MiB window | Rejected in 0.5 s; 1.9 s | 56 MiB; 185 MiB |
| 40 gzip bodies of 256 MiB | Rejected in 1.2 s | 415 MiB |
| Four pages of two million links | Truncated | 375 MiB |
| Eight pages whose relative links resolve to 80 MB each | Truncated | 394 MiB |
| 20 lines of exactly 32 MiB | Committed | 426 MiB |
| Six windows-1252 pages of 32 MiB that triple in UTF-8 | Committed | 646 MiB |

`ingest` sets a soft limit of 512 MiB for Go's collector unless `GOMEMLIMIT` is set. A gateway that is sent the last file by six clients at once peaks at 1.5 GiB.

## The change feed

These figures are for three stores on an idle 32-core AMD EPYC VM, which also ran the load and the consumer. They are medians and ranges of seven alternating pairs of `cutwater bench crawl` and `cutwater bench watch`, with `--saturate --duration 15s --preload 20000` and seeds 401 to 407. Every run passed its checks.

| | No feed | One feed |
|---|---|---|
| Changes per second | 39,800 (26,306 in the first run, then 38,192 to 41,110) | 38,026 (36,631 to 40,924) |
| Changes per CPU-second | 2,191 (1,578 to 2,428) | 1,949 (1,818 to 2,148) |
| Delivery of a batch, from its checkpoint's timestamp | | Median 0.8 to 0.9 s; the slowest of a run, 1.4 to 3.6 s |

So a feed lowers the peak rate by 4.5% in the median, and by 6.6% in the worst pair. It adds 12% to the CPU per change, which a cluster with no idle cores would lose from its rate.

One batch of 100,000 page changes, with 2.3 million events and 484 MB, was written to a file three times on the same machine, without ingest:

| Consumer | Time | Events per second | Limit |
|---|---|---|---|
| `curl` | 0.68 to 0.70 s | 3.3 million | Mostly the consumer's core |
| `watch --json` | 0.85 to 0.87 s | 2.6 million | The consumer's core |
| `watch --json --totals` | 1.04 to 1.09 s | 2.1 million | One point read for each count and domain |
| `watch` | 1.57 to 1.63 s | 1.4 million | The consumer's core |

A crawl of 40,000 changes a second makes 1.2 million events a second, so use `--json` near that rate. Totals have not been measured under saturated ingest; at 8,000 changes a second they added another 6 to 14% to the cluster's CPU. Beyond one consumer's core, follow the views in separate feeds, or raise `interval`, so that more changes share an event.

A page change of the synthetic crawl makes about 30 events, or 6 KB. `watch --json` is about twice as fast as the text form.

In one run beside `up` on 8 AMD EPYC cores, the tantivy example followed 5,000 synthetic changes a second with 0.4 of a core. Its lag in `feed list` was 0.6 s at most, and 2.7 s when a store was killed.

## Export

A link takes about 360 bytes of JSON Lines or 40 of Parquet, without the ranking views. In three runs on 2.7 million links, a JSON Lines export cost the stores 1.9 to 3.2 µs of CPU per link, and the gateway and the command 3.0 to 3.5.

## Bulk priority

160,000 new pages in eight zstd files, beside 1,000 live changes per second. The default `cutwater up --memory 1GiB` and both loads share 22 cores of an AMD EPYC virtual machine with other programs. Three alternating runs, each on a new cluster and followed by `verify`:

| Priority | Until all is indexed | Live freshness, p50 | p99 |
|---|---|---|---|
| No load (one run of 5 s) | | 0.20 s | 0.27 s |
| `live` | 11.8–20.0 s | 1.10–1.97 s | 3.65–4.87 s |
| `bulk` | 12.2–18.0 s | 0.64–0.76 s | 1.17–1.56 s |

```console
$ mkdir pages
$ for i in $(seq 0 7); do cutwater generate --workload first-crawl --seed 5 --start $((i * 20000)) --changes 20000 | zstd > pages/$i.jsonl.zst; done
$ python3 bench/bulk_load.py --rate 1000 -- cutwater ingest pages --priority bulk
```

## Crawlers

One run each on a static site of 2,000 pages with 45 links, served by `python3 -m http.server` on loopback, on a heavily loaded machine:

| Step | Time |
|---|---|
| wget; then `ingest` of its WARC file | 6.1 s; 0.4 s |
| The Scrapy example; the same without the pipeline | 41 s; 32 s. Scrapy's process used 29 s and 31 s of CPU. |

## The tutorial's view

Three runs each, alternately, of `cutwater up` on 24 cores of a 32-core AMD EPYC VM that other work kept at a load average of 30 to 60. Each ingested 150,000 synthetic changes, which leave 52,500 pages, and then ran `cutwater bench --endpoint URL --start 150000 --preload 40000 --rate 3000 --duration 20s`. Both `verify` commands passed.

| | Link index alone | With the view |
|---|---|---|
| Changes per CPU-second, the view's worker included | 700, 620, 636 | 450, 421, 596 |
| Network bytes per change | 23,400 to 24,100 | 28,100 to 29,000 |
| p99 freshness of the built-in views | 453, 574, 442 ms | 430, 304, 727 ms |
| Backfill of the 52,500 pages, without ingest | | 4.2 to 4.9 s, and 17 to 20 CPU-seconds |

On an index of 350 pages the backfill took 0.7 s, `wait` 0.4 s and `count` 0.08 s, in one run.

## TLS

TLS and tokens add about 3% to the mean CPU time of a change. Their effect on the latency of a query is smaller than the variation between runs.

These runs alternated on loopback, on an otherwise idle 8-core AMD EPYC VM, and every one passed `verify`. On that VM the second run of a pair takes about 11% less CPU than the first, so three pairs began with clear text and three with TLS. Each cell has the median and the range.

| | Runs | Clear text | `--tls` |
|---|---|---|---|
| CPU µs per change, first of a pair | 3 | 1,008 (935 to 1,009) | 1,011 (1,010 to 1,040) |
| CPU µs per change, second of a pair | 3 | 881 (877 to 889) | 903 (885 to 929) |
| `count`, p50 ms | 6 | 0.65 (0.49 to 1.01) | 0.83 (0.54 to 1.06) |
| `count`, p99 ms | 6 | 1.5 (1.3 to 2.0) | 1.9 (1.6 to 2.2) |
| `inlinks`, p50 ms | 6 | 1.1 (0.7 to 1.3) | 1.1 (0.9 to 1.6) |
| `inlinks`, p99 ms | 6 | 2.3 (1.4 to 2.6) | 2.4 (1.7 to 3.6) |

```sh
cutwater bench [--tls] --rate 5000 --duration 25s --preload 50000 --seed 3001          # 3001 to 3006
cutwater bench queries [--tls] --clients 1 --duration 8s --preload 10000 --seed 3001   # 3001 to 3006
```

The queries reuse their connection. The cost has not been measured between separate machines.

## Memory under overload

Peak resident memory as a share of each role's minimum budget, with three stores and one worker under overload. Each figure is the highest of three runs of `python3 bench/memory.py --seconds 12`, on 24 cores of a busy VM. `verify` passed after each, and the coordinator stayed under 30%.

| Load | Gateway | Store | Worker |
|---|---|---|---|
| 256 clients ingest the synthetic crawl | 41% | 68% | 64% |
| The same, with a store paused for 4 s | 39% | 70% | 69% |
| 16 clients ingest pages with 15 MiB of links | 63% | 87% | 101% |
| 6 clients ingest 31 MiB WARC records that triple in UTF-8 | 89% | 8% | 8% |
| 128 lookups of 4 MiB and 40 Parquet exports, beside ingest | 91% | 65% | 57% |
| 256 clients read a page with 15 MiB of links | 69% | 74% | 39% |

## Metrics

A store has about 170 series, and answers a scrape in 5 to 11 ms with 1,010 replicas. The histograms take under 0.3% of the cluster's CPU in profiles of `bench crawl`, `queries` and `small-transactions`.

## Compression of the synthetic crawl

The text compresses less than that of `heritrix-blackbook.warc.gz`, a real crawl with 20,000 links. Most of that crawl is one site, so the web at large probably lies between the two.

| Compression ratio | Real, zstd | Synthetic, zstd | Real, Snappy | Synthetic, Snappy |
|---|---|---|---|---|
| Sorted distinct targets, 32 KiB blocks | 11.6 | 3.7 | 6.9 | 2.6 |
| The targets of one page | 10.1 | 3.0 | 6.4 | 2.1 |
| The anchors of one page | 2.6 | 1.5 | 1.9 | 1.1 |

## Before the storage redesign

Medians and ranges of three alternating runs on one 32-core VM. Only the coordinators' CPU, the CPU of small transactions and the time of `ingest` have ranges that do not overlap. [Registering every commit](../decisions/register-every-commit.md#cost-on-three-stores) explains the first two.

| | ec524a1 | e3957db |
|---|---|---|
| `cutwater bench --rate 10000 --duration 30s --seed 1121` | | |
| Changes per CPU-second | 1,701 (1,506 to 1,766) | 1,775 (1,730 to 1,833) |
| CPU per change of the coordinators | 58 µs (51 to 71) | 21 µs (20 to 21) |
| Freshness p99 | 0.96 s (0.58 to 1.30) | 0.57 s (0.54 to 0.98) |
| `cutwater bench small-transactions --duration 8s --seed 1123` | | |
| Transactions per second | 27,037 (24,409 to 27,365) | 27,582 (27,281 to 30,862) |
| Transactions per CPU-second of the cluster | 5,038 (4,367 to 5,144) | 5,576 (5,187 to 6,258) |
| Latency p99 | 75 ms (75 to 82) | 76 ms (67 to 77) |
| `cutwater ingest` of `generate --changes 300000 --seed 1125` | 8.6 s (8.5 to 9.3) | 8.0 s (7.8 to 8.3) |

On 24 stores, `bench --stores 24 --rate 10000 --duration 30s --seed 2101` gave 5dc4753 1,045 (1,030 to 1,079) changes per CPU-second, and e3957db 1,118 (1,054 to 1,198).
