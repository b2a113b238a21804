# Blocks

## Problem

Nothing could take down a URL or a spam domain. The next crawl revived a deleted page, and the links and anchors that pointed to it stayed.

## Options

Only the last was built.

| Option | Drawback |
|---|---|
| Filter in the gateways | A paused gateway commits a page after the sweep. Domain totals stay wrong, the feed needs invented events, and every query depends on the shard of the list. |
| The observer reads the list in each transaction | One more round trip for each batch, all to one shard |
| The observer rewrites pages, with a list that it holds for a lease | A change takes at least the lease, 2 s. Indexing stops if the list's shard is unavailable for longer. |

The observer writes the rewritten page as both its source and its indexed version. The views stay a function of the indexed versions, so queries, exports, the feed and backups needed no change. Hidden links move to the end of the value, where only the observer and the comparison of versions use them.

The lease is in the oracle's timestamps. A sweep waits one lease, and then for the watermark. After that no transaction with an older list can commit, so one scan of the pages and of the links to them is complete.

The first test with the `ingest` command failed: it required every line of a request to be committed or rejected, and a gateway had never skipped one.

## Measurement

One run on a default `cutwater up`, on a 32-core machine with a load average above 80 from other programs. The domain had 1,000,000 pages of 5 links each. Beside the block, 500 new pages a second linked to the domain.

| | Result |
|---|---|
| `block --domain` | 69 s; the target was 60 s |
| Live ingest until visible, median and maximum | 0.35 s and 0.51 s before; 0.73 s and 1.49 s during; no request failed |
| `unblock`, 34,800 hidden links | 4.6 s |

`verify` passed after each. A sweep scans one shard at a time, so more stores do not make it faster.

## Cost without a block

CPU seconds of all processes for `up`, `ingest` of 60,000 synthetic changes, `wait` and `verify`, without PGO, alternately on the same busy machine. The old binary lacks redirects, declarations, blocks and expiry. The runs vary by more than the difference.

| Seed | Old | New |
|---|---|---|
| 71 | 35.5 | 35.7 |
| 72 | 39.4 | 36.6 |
| 73 | 37.3 | 36.3 |
