# Synthetic crawl and benchmark method

The stream is frozen once the baseline is measured, so a bias in it would steer all later tuning. It must be a pure function of (seed, index), keep its table of properties at every length, and never contain a change without effect. All timings are from a shared 32-core AMD EPYC virtual machine.

## Which page does change i touch?

A stateless re-crawl has to know that its page is live, and which version it is.

| Option | Outcome |
|---|---|
| Pick a random earlier page | Not built. It cannot know whether the page is deleted, or its previous version, without replaying. |
| Re-crawl at fixed distances after the first fetch | Not built. Re-crawls would hit only recent pages, which stay in memtables and caches however large the index is. |
| Re-crawl at fixed multiples of the first fetch's index | Chosen. Each version is a sweep over a class of pages at its own rate, so both directions of the mapping are a table look-up and a division. |

The inverse mapping also gives `IsSuperseded`. With it, the benchmark computes its checksum without memory per page, and preloads 3 million pages with 3.5 million changes instead of 10 million.

The first table of rates put 18% of the re-crawls in the oldest quarter of the pages and 32% in the newest. Moving 77 of 1,200 slots from a fast sweep to slow ones gave 24% and 26%.

A known limit: a page has at most 18 versions, and pages that are first crawled together are re-crawled together. Their URLs are unrelated. `hot-pages` covers long version chains.

## Domains

A Zipf law with exponent 0.9 over 50,000 domains gives the largest 5% of the pages, not 1%, and the share drifts with the length. Crawling a window of domains at a time would fix the mean, but would confine the writes to a few key ranges. Instead, a table gives the size of every domain at the end of each epoch (the crawl grows by a sixteenth), as a power law under a cap, and the pages of an epoch are shuffled.

## Target popularity

I expected Zipf draws with exponent 0.9 to give in-degrees with that exponent. They gave 0.63. With 88% of the links inside a domain and no domain above 1% of the pages, only the 12% external links can lift a target above 1%, and the templates of the large domains form a plateau there. At 300,000 changes, ranks 1, 27, 729 and 19,683 had 17,836, 1,622, 364 and 29 inlinks. A straight line through the tail would need more inlinks at rank 1 than there are pages. So the test fits two exponents: external inlinks over all ranks, and all inlinks below the plateau.

At one million changes:

| Domain sizes, cap | External links to home pages | External inlinks | Below the plateau | All ranks |
|---|---|---|---|---|
| rank^-7/8, rank^-1/4 | 40% | | | 0.67 |
| rank^-1, rank^-1/4 | 40% | 0.85 | 0.81 | |
| rank^-1, rank^-1/8 | 55% | 0.90 | 0.82 | 0.68 |
| rank^-9/8, rank^-1/8 (chosen) | 55% | 0.90 | 0.85 | 0.69 |

The exponent below the plateau grows with the length: 0.81 at 200,000 changes, which only just passes, 0.87 at 3 million and 0.88 at 10 million. The all-ranks figure is outside 10% of 0.9, and the docs say so.

Domain popularity first measured 1.02, because a growing set of domains starves the newest ranks. Drawing from 8 times as many domains as are crawled, instead of twice as many, gave 0.97.

## Text

Words are invented from syllables and drawn by Zipf from 20,000. Sorted targets compress 3.7 times under zstd, against 11.6 for the real crawl of the test corpus. I left the gap: 91 of that crawl's 94 pages are from one site, and the error is against the index.

One change with its JSON line took 82 µs, of which copying words was a third. Fixed-size words and a table of Zipf draws brought it to 59 µs (one run each, on a busy machine): three cores for 50,000 changes/s.

Sampling uses integers only. The domain table uses square roots, products and quotients, but no `math.Pow` and no sum of a product, which some platforms fuse. The golden hash is the same on amd64, amd64 v3 and 386; arm64 was not run.

## Where the measurement ends

The stores keep working after the backlog has drained. At 2,000 changes/s for 30 s, the drain took 0.09 s, but garbage collection and compaction went on for 32 s and took 124 of 400 CPU-seconds. After the preload they went on for about 27 s. A window that ended at the drain would reward any design that defers work, and would be charged with the preload's. So resource usage is measured from one settled cluster to the next, and `settle_cpu_s` shows the part after the drain. The price is that idle CPU during that time counts too, about half a core.

Network bytes come from `sock_diag` for the nodes' own sockets. The counters of the loopback interface would include the load generator and every other program.

One polling loop per probe would have added about as many requests as the background queries. Due probes share one lookup every 20 ms instead. A lookup reads at the oldest stable timestamp of all its shards, which can only overstate freshness.

## Counting disk writes

The benchmark first took `write_bytes` from `/proc/PID/io`. That grows by a whole page cache folio whenever a write dirties one, and gave over 110 KB a change in a long run where the device received 49 KB. The nodes now count their own writes, and a page for each fsync. With 100,000 changes on a loop device that nothing else used, they counted 27,916 bytes a change and `/proc/diskstats` 28,124. At 500 changes a second the file system's journal is a larger share, which they do not see.

## Workloads that looked slow

**`mass-deletion`** cost twice as much CPU a change with 200,000 base pages as with 20,000. The small base was too cheap. Under `--saturate` its deletions and the next crawl met in the backlog, so only 76 to 80% as many rows were indexed as changes sent, and each merged pair changed almost no link. With the large base the figure is 100%. At 4,000 changes a second for 75 s, which is whole cycles of both, 15,000 pages made 1,003 changes per CPU-second and 150,000 made 880: 14% more CPU. Those two ran once, at the same time, on a busy machine. The first guess, that pages were deleted twice, was wrong.

**`hot-pages`** reported 44,948 changes in a run in which the stores wrote 3,198. A retried request counted in full, because an earlier attempt might have written it. About 99% of this workload's changes are overtaken, so its cost is that of parsing them: about 100 µs for each one acknowledged, queries included. The benchmark now checks retried requests against the stores' count, and reports acknowledged changes too.

**`large-pages`** is not slow. Its 58 changes per CPU-second are 47,600 link changes, against 38,800 for `crawl`.

**`viral-target`** was 11% below `crawl` in peak rate, with overlapping ranges, and 5% above it per CPU-second at ten times the data. No cause was found, and none was sought further.

## Runs of an hour

The default crawl grows by 15,000 pages a second at the design rate, so an hour does not fit on small disks, and growth hides leaks. `recrawl` keeps the number of pages constant. With the crawl's 5% of deletions and as many additions, it would change less than half as many links, and flatter every figure. So it has 20% of each, which gives the same number.

The check of query answers kept each page version that links to a queried target: gigabytes for 180 million changes. Sorted by their bounds, the answers that a version counts for are contiguous, so two differences replace it. Checking only a few windows of the run was rejected: each needs all live pages again, which saves under half, and a fault may fall between them.

The first long run ended after 25 minutes, when another program filled the disk and a probe got status 504. The benchmark now repeats such requests. Memory was first taken from the Go runtime, which counts the collector's untouched ballast.
