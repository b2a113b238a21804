# Page storage

## Problem

A page version is about 2.5 KB, the largest value in the system. The baseline read the stored version at ingest, wrote the new one, and had the observer write a second copy and an ack. Two designs store a page once:

| | Read, compare and write | Blind revisions |
|---|---|---|
| Commits | `b673c9f` (reference), `f121eea` (no ack) | "Write blind revision cells at ingest and let the observer order them"; not yet in this history |
| Ingest | Reads the source version, and writes only a winner | Writes a cell named by its start timestamp and a notification; reads nothing and never conflicts |
| Observer | Reads two cells, and writes a reference to the source version | Reads the whole row, writes the winner's column name, and deletes the other revisions |
| Needs from the store | References that garbage collection respects | A batched read of whole rows |
| A replay or a losing version | Writes nothing, and is reported as `unchanged` | Is replicated, stored, observed and deleted |

**Result: blind revisions use about 4% less CPU on the crawl. Main still reads, compares and writes, because the gain costs a documented part of the ingest API.** Blind revisions are commit `cb866c5`, and `c336e47` removes them.

## Measurements

The method, the parents P1 to P3 and the noise (2% in CPU) are those of [reverse-link-layout.md](reverse-link-layout.md#method). Each cell is **read-compare-write / blind revisions**. Every run passed verify and the page checksum. Figures are per change sent, because the two sides count overtaken changes differently.

| Run | CPU, µs | Difference | Stores | Workers | Gateway | Disk writes, KB | Network, KB | Data, MiB | Count p50, ms | List p50, ms | List p99, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P1, 2,500/s, seed 201 | 1,939 / 1,911 | −1% | 1,474 / 1,440 | 115 / 112 | 257 / 268 | 40 / 40 | 35 / 32 | 990 / 986 | 37.4 / 33.2 | 56.7 / 51.1 | 390 / 336 |
| P1, 2,500/s, seed 202 | 2,038 / 1,975 | −3% | 1,544 / 1,489 | 118 / 116 | 281 / 273 | 38 / 39 | 35 / 32 | 997 / 934 | 45.5 / 43.9 | 71.2 / 67.0 | 377 / 397 |
| P2, 4,500/s, seed 4199 | 2,203 / 1,964 | −11% | 1,749 / 1,539 | 111 / 107 | 252 / 239 | 88 / 81 | 36 / 34 | 2,118 / 2,243 | 15.0 / 14.3 | 23.4 / 22.0 | 312 / 314 |
| P2, 3,000/s, seed 503 | 2,731 / 2,558 | −6% | 1,996 / 1,825 | 126 / 134 | 493 / 485 | 133 / 138 | 34 / 32 | 1,689 / 1,695 | 2.3 / 2.3 | 3.8 / 3.9 | 19 / 15 |
| P3, 2,500/s, seed 601 | 2,147 / 2,069 | −4% | 1,562 / 1,503 | 126 / 125 | 346 / 340 | 65 / 73 | 34 / 32 | 1,439 / 1,429 | 21.2 / 20.5 | 32.3 / 30.8 | 470 / 429 |
| P3, 2,500/s, seed 602 | 2,013 / 1,905 | −5% | 1,474 / 1,378 | 127 / 119 | 313 / 306 | 80 / 84 | 34 / 32 | 1,449 / 1,460 | 27.8 / 26.7 | 42.3 / 40.1 | 368 / 260 |
| P3, 2,500/s, seed 603 | 1,938 / 1,938 | 0% | 1,437 / 1,431 | 121 / 122 | 293 / 291 | 59 / 69 | 34 / 32 | 1,472 / 1,444 | 81.3 / 74.6 | 126.9 / 118.3 | 581 / 623 |
| P1, `viral-target`, 2,000/s | 2,452 / 2,521 | +3% | 1,760 / 1,822 | 149 / 151 | 391 / 389 | 46 / 46 | 34 / 33 | 660 / 648 | 8.7 / 8.7 | 12.8 / 13.1 | 139 / 136 |
| P1, `mass-deletion`, 1,500/s | 3,084 / 2,991 | −3% | 2,352 / 2,270 | 203 / 197 | 365 / 360 | 51 / 52 | 42 / 38 | 538 / 507 | 26.3 / 24.5 | 39.7 / 36.7 | 214 / 219 |
| P1, `hot-pages`, 2,500/s | 1,222 / 1,240 | +1% | 756 / 780 | 46 / 45 | 317 / 315 | 11 / 11 | 7 / 8 | 188 / 193 | 8.7 / 8.9 | 12.4 / 13.0 | 112 / 91 |
| P1, `text-recrawl`, 2,500/s | 1,462 / 1,339 | −8% | 974 / 876 | 80 / 71 | 296 / 288 | 21 / 20 | 21 / 18 | 449 / 437 | 21.7 / 20.6 | 32.6 / 31.1 | 244 / 200 |
| P3, `hot-pages` for 100 s, 10 min retention | 1,781 / 1,916 | +8% | 1,049 / 1,184 | 45 / 47 | 556 / 550 | 5 / 5 | 5 / 5 | 176 / 180 | 2.4 / 2.4 | 3.7 / 3.8 | 18 / 20 |

After SIGKILL of a store (`kill-store` at 1,500 changes/s, one run each), commits resumed after 1.3 s against 2.7 s, and p99 freshness was under 2 s after 4.6 s against 5.8 s. Elections have random timeouts, so one run does not rank them.

## Assessment

For blind revisions:

- CPU was 0 to 11% lower in seven crawl runs, with a median of 4%, and 8% lower on text-only re-crawls. The saving is in the stores, which no longer find and send the old version at ingest. Network bytes fell by 4 to 7%.
- The saved read would be a disk read once the data exceeds memory, but the observer reads the same old version moments later, so only one of the two can miss the cache. This was not measured.

Against:

- Ingest cannot report `unchanged` for a stored version. Three gateway tests check that and fail; a fourth fails because it corrupts the source column, which no longer holds data.
- A retried request or a replayed file costs full writes. The benchmark sends no replays, so its figures leave that cost out.
- Each revision leaves a tombstone column in its row until garbage collection, and every read of the row steps over them. Sixteen hot pages cost 1% more CPU with 15 s of retention, and 8% more after 100 s with the default 10 minutes, when no tombstone had yet been collected.
- A corrupt page is found by the observer, and no longer at ingest.

Wrong guess: that the gateway would gain. Its CPU time hardly moved, and neither did the data size, since both designs store a page once.

Not built: one column for all revisions, which would avoid the tombstones. Garbage collection keeps only the newest version of a cell, and that may be a loser that hides an unindexed winner.
