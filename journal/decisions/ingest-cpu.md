# CPU of the readers and of the gateway

## WARC and WAT

The target is twice the pages per CPU-second of a FastWARC pipeline. [bench/peers/readers](../../bench/peers/README.md#readers) has the pipeline and the method. *Crawl* repeats 111 pages from Common Crawl and Heritrix on different hosts. *Manuals* has 1,500 pages of software documentation, and was first used after the tokenizer was written.

Pages per CPU-second of `ingest`, without profile-guided optimization, on a loaded 32-core AMD EPYC. Medians and ranges of three alternating runs:

| Input | Pages | FastWARC | Before | After (`a7e53d4`) | Ratio |
|---|---|---|---|---|---|
| Crawl, WARC | 3,000 | 212 (204 to 215) | 328 (321 to 337) | 701 (475 to 722) | 3.3 |
| Manuals, WARC | 1,500 | 451 (429 to 469) | 467 (443 to 490) | 1,115 (1,014 to 1,137) | 2.5 |
| Crawl, WAT | 15,000 | 405 (396 to 407) | 511 (429 to 565) | 984 (970 to 1,168) | 2.4 |
| Manuals, WAT | 18,000 | 1,233 (1,232 to 1,234) | 1,048 (1,028 to 1,261) | 2,858 (2,420 to 3,322) | 2.3 |
| Crawl, WAT | 3,000 | 409 (399 to 411) | 430 (425 to 516) | 587 (557 to 988) | 1.4 |
| Manuals, WAT | 1,500 | 1,097 (1,068 to 1,121) | 646 (634 to 722) | 1,628 (1,625 to 1,997) | 1.5 |

The larger WAT files are copies of the smaller ones, joined by `cat`. The small ones miss the target: one such run spent 2.0 of its 4.4 CPU-seconds in the kernel, by its profile on first touches of the heap. That cost varies: an earlier series gave the first row a ratio of only 2.1.

Each step, in µs a page for the reader and the encoding of its lines. Single runs on two threads:

| Commit | Change | Crawl, WARC | Manuals, WARC | Crawl, WAT | Manuals, WAT |
|---|---|---|---|---|---|
| | Before | 2,203 | 1,488 | 1,516 | 788 |
| `9e15764` | Envelopes without `encoding/json`, which passed over each twice; reused link builders | | | 933 | 551 |
| `ebdb0b7` | Also a tokenizer that copies nothing | 1,283 | 899 | | |
| `5c8c597` | `../` without the full URL parser; ASCII text without branches | 1,175 | 628 | 840 | 335 |
| `a7e53d4` | WAT links in place | | | 11 to 18% less | 12% less |

The tokenizer of `golang.org/x/net/html` was half of the WARC reader. It streams, and so copies the document, every name and every value. Ours keeps that library's tokens, also where they depart from the HTML Standard, because they decide stored content hashes. A differential test found one difference, in a script with two `<!--`; 1.5 million generated documents and 2,764 real and test documents then agreed. The workaround for tags with very many attributes is gone: such a page took 3.6 s, and takes 0.4 s.

`encoding/json` matched the names of an envelope, such as `Payload-Metadata`, in any case. They now need the case that generators write. The names of headers and of link fields still match in any case.

What remains is flat. In WARC, tokens are 17%, URLs 14%, text 13% and gzip 10%. In WAT, URLs are 18%, duplicates and sorting 14%, the envelope 12% and gzip 11%. Gzip is the roofline, about ten times below the total.

- Wrong guess: that branches at the ends of words were the cost of text. On the crawl, the third step gained only 1 to 8%.
- A ballast of 32 MiB in place of 128 changed nothing measurable.

## The gateway

`70be617` decodes the usual link objects without the scanner, and no longer validates each anchor again. Parsing and encoding a change fell from 24 to 18 µs in each of three runs of `BenchmarkParseAndEncode`, by its profile.

An overloaded gateway spent 4 to 16% of its CPU on reading refused bodies, 8 KiB at a time. `d7b1b12` reads 64 KiB; its gain was not measured.

Afterwards, at 10,000 changes/s and 1,000 queries/s, the gateway took 89 µs a change on the loaded machine:

| Part | Share |
|---|---|
| Parsing and normalizing | 17% |
| Validating and encoding pages | 10% |
| Reading bodies, batching, and messages to and from stores | 18% |
| Queries: their handlers | 10% |
| HTTP headers, JSON responses and their writes | 16% |
| The scheduler's wake-ups | 9% |
| Background garbage collection | 4% |

No part is large enough to halve the total. Not built: handwritten JSON for lists, worth at most 4%, and one write for a response of over 4 KiB, where `net/http` makes two.
