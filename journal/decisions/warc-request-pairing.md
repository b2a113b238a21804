# Pairing responses with requests

v0.6.0 replaced the searches below with [exact references](exact-warc-references.md).

## Problem

Pairing had grown one special case for each bug: the order of the latest pair, groups that closed after a minute, candidates, provisional matches, and three inferences about wget. It still committed [the response to a POST](../bugs/bug-overlap-without-ids-resembles-pairs.md), reported its guesses as `non_get`, and [dropped joined files](../bugs/bug-ordinary-warc-files-lose-pages.md). Files and pipes gave different results outside the window.

## Design

A window links records by ID, and does nothing else. Whatever leaves it unlinked goes to an index of sums and unions, which no order of arrival changes. An unlinked response is resolved once the index is complete: after a second pass over files, or at the end of a stream. The result is a set of request kinds, and the response is committed only if it is valid for each. [The manual](../../docs/reference/input.md#requests) has the rule.

| Option | Result |
|---|---|
| Only IDs | Not built. It refuses the Scrapy pipeline of e3957db, and pywb's revisits, whose requests name a discarded record. |
| Skip a URL that has a POST at any date | Not built. A GET is lost to a POST of the next day's crawl. |
| Every unlinked response in a file with requests is `request_missing` | Built first. One unrelated request then cost all 1,500 pages of an existing test. The file must now show how it could have lost the request. |
| Only requests of the adjacent intervals are candidates | Built. With the rule above, an old test's response, a day after its POST, was committed. Requests of any date now apply if no closer one exists. |
| Equal dates link a pair | Only in microseconds, as the Scrapy pipeline of e3957db writes them. In whole seconds that is the overlap bug. |

Ten minutes is a judgement. A slower POST is still detected by the count of responses, unless a GET of its URL fails during it.

## Cost

- Without IDs, a GET shortly after a POST of its URL is `request_ambiguous`, and a live stream commits only at its end.
- The first response of a rotated wget file needs the previous file, or `--assume-get`.
- The 20 real files of the test corpus lose nothing, from a file, a pipe, or decompressed.

CPU seconds of `ingest` with `GOMAXPROCS=4`, in alternating runs on a 32-core machine with a load average of 43 to 76. `verify` passed after them.

| File | Before | After |
|---|---|---|
| 2,000 copies of a Common Crawl fetch, gzip | 4.58, 4.34, 4.08 | 4.65, 4.24, 4.14 |
| The same, plain, whose digests are now checked | 3.91, 3.76, 3.67 | 3.95, 3.74, 3.69 |
| 30 copies of a Heritrix crawl, gzip | 6.79, 6.03, 6.62 | 6.51, 6.22, 6.30 |
| 50,000 tiny pages, linked to requests | 3.53, 3.44, 3.77 | 2.42, 2.42, 2.37 |
| The same without requests | 3.32, 3.28, 3.15 | 2.35, 2.60, 2.46 |
| The same with unlinked requests | 2.97, 3.22, 3.11 | 4.17, 4.09, 4.22 |

The last pays about 21 µs a page for the second pass and the index.

**Tests.** `TestPairing` and `TestRandomCrawlCommitsOnlyResponsesToGET`. The record sequences of the earlier tests of unlinked responses remain.
