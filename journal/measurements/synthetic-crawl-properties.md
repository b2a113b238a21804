# Properties of the synthetic crawl

`TestCrawlProperties` replays 200,000 changes and holds each measured value within 10% of its target. Link and page figures are for the live pages at the end of the replay.

| Property | Target | 200,000 changes | 10 million changes |
|---|---|---|---|
| Distinct outlinks per page | mean 45, tail into the thousands | 45.6, largest about 10,000 | 45.5, largest about 10,000 |
| Links within the domain | 88% | 88.0% | 88.1% |
| Rank exponent of a target's inlinks from other domains | 0.9 | 0.85 | 0.92 |
| Rank exponent of all inlinks, below the template plateau | 0.9 | 0.81 | 0.88 |
| Rank exponent of a domain's external inlinks | 0.9 | 0.93 | 0.97 |
| URL bytes, per link and per distinct target | 75 | 73, 78 | 73, 77 |
| Words per anchor | 3 | 2.9 | 2.9 |
| Pages per domain | mean 60 | 60.2 | 59.4 |
| Pages in the largest domain | 1% | 1.00% | 1.00% |
| Targets never crawled | 80% | 83% | 78% |
| Pages in a cluster of 2 or more | 10% | 10.4% | 10.1% |
| Rank exponent of cluster sizes | 0.9 | 0.91 | 0.89 |
| New, changed, deleted | 35%, 60%, 5% | 35%, 60%, 5% | 35%, 60%, 5% |
| Link changes per change | at least 20 | 20.8 | 21.0 |

```console
$ go test ./crawl/synthetic -run TestCrawlProperties -v -timeout 1h -changes 10000000 -seed 5
```

- A link change is an added or removed (source, target) pair. Every re-crawl changes `content_hash`, and 44% change no link. The others replace a few links, a third of the site's template, or both.
- Re-crawls are spread over pages of all ages: 24% hit the oldest quarter and 26% the newest. All domains are crawled at the same time, in shuffled order.
- Every page of a site links to its template targets, so those of the largest domains form a plateau at about 1% of the pages. The second exponent is fitted below half of that. Over all ranks it is 0.62 at 200,000 changes and 0.76 at 10 million.
- The first 23,000 pages (67,000 changes) fill 330 domains, so a shorter stream has fewer than 60 pages per domain.

The text [compresses less](earlier-measurements.md#compression-of-the-synthetic-crawl) than that of a real crawl of mostly one site, so the web at large probably lies between the two.
