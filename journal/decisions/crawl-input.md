# Crawl input

The budget for the whole system is 660 µs of CPU per change of about 45 links. The aim for parsing and normalizing one line was under 40 µs. All figures are from a 32-core AMD EPYC virtual machine, where runs of one binary differ by up to 60%.

## JSON decoder

On 20,000 generated lines (mean 5,598 bytes, 44 links), three runs each:

| Option | µs per line | Includes |
|---|---|---|
| `encoding/json` into a struct | 84–86 | decoding only |
| `goccy/go-json` into a struct | 19–20 | decoding only |
| `go-faster/jx`, streaming | 30–32 | decoding, UTF-8 check, normalization, link rules |

goccy is fast enough, and the choice was not about speed. It matches field names without regard to case: it read `{"Links":[]}` as an empty link list, so a misspelt field would erase a page's links. Decoding into a slice also holds every item of a 32 MiB line at once. With jx, links stream into the builder, and their strings share one allocation (5 allocations per line).

## Link builder

The first profile of `ParseLine`: decoding link objects 35%, sorting 20%, the duplicate map 14%, the normal-URL check 9%, UTF-8 validation 6%. Sorting and the map were the largest part that was ours.

Each change alone, 12 alternating runs on a busy machine, median (minimum) in µs:

| Builder | Sorted input | Unsorted input |
|---|---|---|
| Map, then sort the links | 31.4 (23.3) | 38.7 (27.6) |
| Sort indexes instead of 40-byte structs with pointers | 30.2 (19.0) | 33.6 (21.2) |
| No map and no sort while targets ascend | 28.1 (19.8) | 35.4 (28.5) |

A first comparison of four runs showed no gain from the index sort; the noise was larger than the effect. Both changes together, c2b3730 against 1d08dc1, alternating on an idle machine:

| Input | Before | After |
|---|---|---|
| Sorted | 23.0, 38.7, 26.6, 25.9 | 21.4, 27.6, 19.3, 19.8 |
| Unsorted | 30.8, 44.3, 30.7, 31.3 | 27.2, 40.4, 26.2, 28.7 |

That is 3–4% of the budget, so the work stopped here. At about 280 MB/s it is far from the memory roofline: each byte is read by the UTF-8 check, the decoder, a copy and the URL check. One hand-written pass could merge them; it was not tried.

`AppendLine` first made one `jx.Writer` per string, which escaped to the heap: 92 allocations and 6.3–11.7 µs. One writer per line: 1 allocation and 4.8–6.1 µs.

## URLs

`nlnwa/whatwg-url` takes 4–8 µs for a reference, which is 180 µs or more per page. Two paths avoid it: a scan that proves a URL normal (50–57 ns, no allocation), and concatenation with the base followed by the same scan (135–166 ns). Both are tested against the parser for every byte value in 13 positions, by property tests and by fuzzing. References with `../`, non-ASCII characters or an IP address still use the parser.

With its default host handling, the library failed 7 of the 757 web-platform URL cases that have no base or an http(s) one, and 20 of the 87 host cases:

- It validates Punycode in ASCII hosts, which the standard no longer does.
- It applies the strict ASCII rules to international hosts, which also exclude `_`.
- `x/net/idna` uses Unicode 15.0 before Go 1.27 and 17.0 from then on. `ẞ.com` became `ss.com`, where the current mapping gives `xn--zca.com`. A toolchain upgrade would have changed keys.

`urlnorm/host.go` now converts domains itself, through the library's host hooks, and applies the newer mappings. All 757 and 87 cases pass. One dependence remains: a host with a character newer than Unicode 15.0 is invalid under Go 1.26 and should become valid under Go 1.27. Nothing was run under Go 1.27.

## WARC framing

The reader is our own, about 300 lines. `nlnwa/gowarc` was not measured. The requirements that decided were a bound on memory per record, delivery of a record before the stream blocks, and recovery of the records that a wrong length covers.

- A record whose length is too short is rejected, not repaired. Its block is incomplete, and a partial page would erase links. One corpus file loses its only page this way.
- The first version merged a header that was cut in mid-line with the next record's header, which gave the second record's body to the first record's URL. A test of damaged framing found it. A line that ends like a version line now starts a new record if it has no colon or if identifying fields repeat.
- `WARC-Truncated` does not set `truncated`: older Common Crawl files put it on complete pages.
- A multistream gzip reader reads the next member's header before it returns the end of the current one, which would hold back a record on a slow stream. Members are read one at a time instead.

## Memory

Peak resident memory on 32 cores for six gzip bodies of 32 MiB in windows-1252, each 96 MiB in UTF-8:

| Version | MiB |
|---|---|
| Two slots for large bodies | 2,096 |
| Text hashed as it streams | 1,818 |
| Also one 32 MiB budget for all bodies being parsed | 1,151 |

The guess that the copy of the visible text was the main cost was wrong. The converted document and the tokenizer's buffer, which holds a whole text token, are the likely rest.

Other inputs: one gzipped line of 2 GiB, 40 MiB; 100 bodies of 256 MiB, 364–518 MiB with gzip and 242 MiB with brotli (25 s); pages of two million links, 214–249 MiB; lines of eight million links, 284 MiB; lines whose short relative links resolve to 10 MB of URLs, 641 MiB.

## Independent checks

- warcio, html5lib and Ada agree on 206 page changes and 25,407 links in 15 files. The first run had one difference, an anchor in `<a><div>…</a>`: the tree builder leaves an empty `a` before its clone. The reference now treats clones as one link. warcio itself fails on two files with missing record terminators and on a record with no target URI, so the script works around both.
- Of 27 automatic variants of a JSON Lines sample, 17 gave the same result. An offset without a colon was rejected and is now accepted. Bare CR line ends, a JSON array, comments, code fences and trailing commas stay rejected, with their cause. The other four change the data: an empty file, a URL in decomposed Unicode, and two misspelt `rel` names, which are ignored like any unknown name.
- Six fuzz targets ran for 30 s each, 330,000 to 610,000 inputs each, with no failure.

## Hostile pages

Files built to reach each limit were ingested into a running cluster. Bombs were already refused quickly. Three things were not fine; the machine was busy throughout.

| Input | Before | Cause | After |
|---|---|---|---|
| One tag with two million attributes, then three million small tags | Killed after 40 s | The tokenizer clears its map of attribute names at every tag | 4.2 s: a new tokenizer after any tag over 2 KiB |
| A base of 2,000 path segments and 100,000 links `../x`, 1.5 MB | 166 s | The URL library joins segments with `+=`, 1.6 ms per link | 13 s: a limit on parser work per page |
| Six 32 MiB windows-1252 pages | 1,197 MiB | The collector lets the heap double | 646 MiB with a soft memory limit |

The first guess for the tokenizer was that a 1 MB page would show it. It took 0.2 s, and the fix was nearly dropped; only the 30 MB page showed the cost. For URLs, resolving against a short placeholder base would keep every link, but it adds a second resolver to a stored format, and two million links under a 4 KB base would still be slow. The limit is a count of work, not of time, so its result is reproducible.

A page with 5 MB of control characters in its anchors needs 42 MB as JSON, so `ingest` cannot forward it. It is rejected with that cause. A binary request format would remove the case; it was not built.

## Speed of `ingest` on WARC

16 files with 40,800 Common Crawl pages, replayed so that the cluster writes nothing. Wall time, and user CPU time, on 22 cores at a load average of 60 to 110:

| Version | Runs |
|---|---|
| One file at a time | 17.8 s (58 s), 9.5 s (56 s) |
| Eight files at once | 11.3 s (56 s), 5.3 s (53 s) |
| Also `GOGC=400` | 3.7 s (42 s), 3.2 s (45 s) |
| Later: the first version | 9.1 s (46 s), 16.1 s (49 s), 17.4 s (55 s) |
| Later: eight files and a 128 MiB ballast instead of `GOGC`, as now | 3.4 s (34 s), 7.6 s (40 s), 13.5 s (46 s) |

What remains is flat: the tokenizer 32%, resolving and collecting links 13%, gzip 10%, visible text 10%, charsets 8%. A tokenizer of our own could save perhaps a third, and was not tried.

## Variants and fuzzing, on a running cluster

Of 46 variants of a JSON Lines sample, each ingested into a new cluster and exported, 29 gave the same pages. Five were rejected: bare CR, a code fence, a JSON array, a trailing comma, a comment. The other twelve change the data, and the export showed that change. Trying other containers by hand found that a bzip2, xz, ZIP or tar file gave up to 14,476 rejections about UTF-8 or JSON; each now gives one that names it.

Seventeen fuzz targets ran on 200,000 inputs each with no failure. `make fuzz` counts inputs and not seconds, because one timed run failed with "context deadline exceeded" and no failing input.
