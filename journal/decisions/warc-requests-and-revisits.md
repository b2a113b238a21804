# Requests, revisits and incomplete fetches in WARC

v0.6.0 replaced the searches below with [exact references](exact-warc-references.md).

## Problem

Each record was converted alone, and any 2xx HTML response was a page. Small inputs showed that a 206, a 202 challenge, a response to HEAD or POST, or a cut body erased a page's links with exit code 0. Skipped revisits left pages wrongly live or deleted.

## Requests

In the test corpus, wget and Common Crawl write the request first. Heritrix, warcprox, Webrecorder and Browsertrix write it second.

| Option | Verdict |
|---|---|
| Look one record ahead | Misses interleaved connections. Not built. |
| Read each file twice | Exact at any distance, but doubles decompression and fails on a pipe. Not built. |
| A bounded window of parsed records | Chosen. It holds changes instead of bodies, and WAT envelopes are still parsed in parallel. |

The window ends the guarantee that a record is delivered while its pipe blocks. Waiting without limit would stall a stream that has no requests, so the wait is a second until the first request, and a minute after it. A pair that is split over two files is not matched. Both limits proved to be bugs: see [the timeouts](../bugs/bug-first-request-of-stream-is-late.md) and [other files](../bugs/bug-request-out-of-reach.md).

## Revisits

| Option | Verdict |
|---|---|
| Copy the version that the cluster stores | Wrong: it may have been replaced, and relative links differ at another URL. Not built. |
| Spill every page while reading | Taxes files that have no revisit. Used only for pipes and uploads. |
| Collect revisits, then read the files again for their originals | Chosen for files. |

The index is a hash table in unlinked files. Pebble was the first plan, but it needs a named directory, which a killed process leaves behind. A checkpoint stores only a count of pending revisits for each file; a resumed run finds them again.

CPU seconds of `ingest` with `GOMAXPROCS=4`, on 8,000 Common Crawl pages without revisits. The runs alternated, on a busy 32-core machine with a load average near 70.

| Version | Runs | Peak memory |
|---|---|---|
| Before | 9.5, 9.1, 9.5 | 179 MiB |
| After, from a file | 9.5, 9.2, 9.6 | 194 MiB |
| After, from a pipe | 10.8, 10.0, 10.3 | 204 MiB |

In one run at a load average near 150, 100,000 tiny pages took 5.1 s, and 45.6 s with one revisit of each. That is 0.4 ms a revisit, a third of the cost of parsing one of the pages above.

## Rules that the corpus shaped

- ArchiveWeb.page stores a 301 with `Content-Length: 244` and no body, so an empty body is exempt for redirects and deletions.
- Two complete pages are one byte shorter than their `Content-Length`, so a body that ends in `</html>` may lack a line terminator.
- A revisit can carry `WARC-Truncated: length`. Only that of its original counts.
- Common Crawl's WAT of 2015 declares gzip for bodies that it stored decoded, so a coding makes links unknown only if the generator found nothing. All four pages of that sample have `WARC-Truncated: length`, and are therefore in no cluster.

## Other choices

A PDF becomes a tombstone, not a live page without links, so that `robots.txt`, feeds and API responses do not enter a domain's `pages`. JSON that a script fetched is skipped, since it may share the URL of a page.

The limit of 128 bytes for "a few words" is a judgement, not a measurement. Resource URLs are hashed unresolved, so that identical bytes at two URLs stay duplicates.

`links` lists keep "the first anchor wins": their producer chooses the anchors, and programs are written against that rule.
