# The format of data blocks

## Problem

A live page took 5.2 KB on each replica, and the target was 2.4 KB. Blocks were 8 KiB of prefix-coded entries in MinLZ, which has no entropy coding.

One store of e3957db held 276,539 live pages after 920,000 changes of the synthetic crawl. These are its bytes a page, the parts before compression:

| Table | Keys | Lengths | Rest of the keys | Timestamps and kinds | Values | On disk |
|---|---|---|---|---|---|---|
| `ln` | 51.0 | 157 | 2,290 | 459 | 842 | 2,171 |
| `pg` | 2.3 | 8 | 48 | 21 | 2,684 | 1,942 |
| `cm`, `cs` | 1.9 | 6 | 146 | 17 | 1 | 138 |
| Garbage and flush files, once settled | | | | | | 1,040 |

Indexes and filters were about 90 bytes of those. A page has 45 links but adds only 6 targets, so most text repeats within a site, at distances above 8 KiB.

All times below are CPU time of one thread on a saturated machine, from single runs. They compare within a table only. Sizes are exact, or from an eighth of the data.

## Compression and block size

Bytes a page, and µs a page to encode and to decode, for prefix-coded entries:

| | `pg`, 8 KiB | `pg`, 32 KiB | `pg`, 64 KiB | `ln`, 8 KiB | `ln`, 64 KiB |
|---|---|---|---|---|---|
| MinLZ Fastest | 1,898; 7.2, 1.7 | 1,498; 5.3, 1.5 | 1,344; 5.6, 1.5 | 2,113; 10.2, 2.7 | 1,633; 7.6, 2.3 |
| MinLZ SuperFastSIMD | 1,659; 9.0, 2.7 | 1,333; 5.0, 1.3 | 1,209; 5.0, 1.1 | 1,904; 13.9, 3.2 | 1,419; 8.3, 1.8 |
| **MinLZ FastestSIMD** | 1,503; 12.5, 2.8 | 1,103; 9.3, 1.9 | 993; 7.4, 1.4 | 1,782; 17.4, 4.0 | 1,254; 10.7, 2.0 |
| MinLZ BalancedSIMD | 1,422; 28.2, 4.5 | 1,051; 17.8, 1.9 | 943; 14.6, 1.5 | 1,661; 32.0, 5.5 | 1,199; 21.0, 2.1 |
| zstd, fastest | 1,432; 21.4, 7.2 | 1,098; 16.8, 4.4 | 979; 16.4, 3.6 | 1,615; 28.9, 9.4 | 1,224; 23.5, 4.6 |
| zstd, default | 1,349; 46.5, 7.3 | 1,034; 32.5, 4.4 | 930; 31.6, 3.7 | 1,568; 47.2, 9.9 | 1,186; 35.7, 4.6 |

The plan was zstd. MinLZ's SIMD blocks are Huffman-coded too, and from 32 KiB on come within 2% of its size at under half its time. That pays for blocks that are twice as large, so zstd was not built into the engine.

## Columns

The engine splits a key into its group, its tail and its version. For a link those are the target, the source and the timestamp, but no code knows that. `ln` in 64 KiB of entries:

| Layout | Bytes a page |
|---|---|
| Prefix-coded entries | 1,254 |
| Each tail, version and value once; all in one stream | 1,088 |
| Lengths inside the text; a stream for each kind of number | 1,072 |
| Groups, tails and values in three streams. An anchor then cannot refer to its target's words. | 1,069 |
| One text stream, and six of numbers | 1,035 |
| One text stream, and one of numbers | 1,025 |
| **The same, with shared suffixes** | 1,007 |

Those trials stored the versions sorted, in byte planes. The engine codes them like tails, which needs no sort and no fixed length.

| Size of the columns | Bytes a page | `pg`: write a page, point read, µs | `ln`: the same |
|---|---|---|---|
| Before | 4,254 | 10.7, 14 | 18.6, 18 |
| 16 KiB | 2,563 | 19.4, 29 | 28.1, 86 |
| 32 KiB, **for flushes** | 2,206 | 14.1, 38 | 24.3, 111 |
| 64 KiB, **for collections** | 1,987 | 11.8, 50 | 21.9, 161 |
| 128 KiB | 1,874 | 10.9, 79 | 20.5, 163 |

Flushes use the format too, since each is built once, written three times and sent twice. A flush of links shrank from 31 to 14 MB.

A block ends at 256 groups, so that a read of a small row decodes few others. With 512, flushes of links were 1% smaller, the real pages below 5%, and point reads of collected links 15% slower. Leaving the numbers uncompressed cost 3% more bytes, for 7% less time in `ln`.

## Other inputs

Live bytes a page, each table in one collected run:

| Input | Pages | Keys of `ln` a page | Before | After | |
|---|---|---|---|---|---|
| Synthetic, 100,000 changes | 30,000 | 52 | 4,115 | 1,775 | 43% |
| The same in Cyrillic, with percent-encoded paths | 30,000 | 52 | 8,881 | 3,856 | 43% |
| The same with two Chinese characters for each word | 30,000 | 52 | 7,019 | 2,889 | 41% |
| The same with a random 128-bit ID as each path | 30,000 | 52 | 4,108 | 1,739 | 42% |
| Part of the Rust documentation, as one site | 7,463 | 26 | 897 | 443 | 49% |
| Public WARC test files of Heritrix, Common Crawl and others | 108 | 399 | 10,858 | 7,360 | 68% |

The last has few pages of each site, so most targets have one link and little repeats.

## Point reads

Large blocks cost reads. In the profile of a crawl at 10,000 changes and 1,000 queries a second, out of about 300 s of the stores' CPU:

| | Decoding in point reads | Rest of their seeks in files |
|---|---|---|
| A read decodes and caches only its group | 40 s | 9 s |
| Whole blocks are cached too, in the space that indexes leave | 12 s | 17 s |
| Cached entries have a sparse index | 12 s | 11 s |

Indexes and filters shrank to 20 bytes a page, which left that space. A full cache admits one miss in 64, so that a store with much more data than memory rarely decodes a whole block. Such a store has the cost of the first row.

Slower reads also deepened an existing slow mode, in which an old transaction read each of its cells to check for conflicts. Those checks now skip old runs.

## What failed

- **Copies of a fixed 32 bytes between padded buffers, and uvarints without branches,** changed nothing: 9.4 to 9.9 µs to scan a page's links before, and 8.8 to 10.0 after. The profile is flat.
- **Appends in place** were meant to remove the decoder's write barriers. Go does that only for single elements.

## What remains

Building files takes a fifth of the stores' CPU. Of that, MinLZ is 28%, the encoding and decoding of columns 14% and 16%, and file I/O 5%. The rest is merges, the garbage filter and digests. A fifth of the whole is spent on reading each new file back. So a free engine around the same compression would be three times as fast.

A collection copies no block unchanged. At a third of garbage from uniform re-crawls, hardly any block of 25 pages or 1,700 links is free of it.
