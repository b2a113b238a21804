# Pairing responses with requests

## Problem

Pairing had grown one special case for each bug: the order of the latest pair, groups that closed after a minute, candidates, provisional matches, and three inferences about wget. It still committed [the response to a POST](bug-overlap-without-ids-resembles-pairs.md), reported its guesses as `non_get`, and [dropped joined files](bug-ordinary-warc-files-lose-pages.md). Files and pipes gave different results outside the window.

## Design

A window links records by ID, and does nothing else. Whatever leaves it unlinked goes to an index of sums and unions, which no order of arrival changes. An unlinked response is resolved once the index is complete: after a second pass over files, or at the end of a stream. The result is a set of request kinds, and the response is committed only if it is valid for each. [The manual](../docs/input.md#requests) has the rule.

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

**Tests.** `TestPairing` and `TestRandomCrawlCommitsOnlyResponsesToGET`. The record sequences of the earlier tests of unlinked responses remain.
