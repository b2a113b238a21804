# The change feed

## Problem

Consumers need the committed changes to the views, resumable, exact through splits, merges and failovers, without scanning whole tables, and at under 10% of ingest. A page change of the synthetic crawl costs the cluster 450 to 650 µs of CPU and changes about 33 view rows, so the budget is about 1.5 µs per event, from the store's runs to the consumer's socket.

All figures are from a 32-core machine with a load average between 35 and 700 from other work. Whole runs differ by 20% and more, so most comparisons use the feed's functions in CPU profiles.

## Where the changes come from

| Option | Why not, or why |
|---|---|
| The observer writes an outbox table | Writes every change again on three replicas, also when nobody watches. Not built. |
| Leaders push applied entries to subscribers | Needs registrations that follow splits, merges and elections, a buffer for each slow consumer, and still a scan to catch up. Not built. |
| Diff each changed page's two indexed versions in the gateway | Needs an old page from a cold run for each change, cannot filter by target, and needs unbounded memory to sum counts. Not built. |
| **Scan the versions committed in (since, until]** | No state in the cluster. A checkpoint is a timestamp, and each read is routed and retried like any other. Chosen. |

The scan is only viable if the engine can skip old data. On Pebble, as a filter over the whole shard, it added about 420 µs of store CPU per change with 30,000 pages preloaded, and batches took 2.6 s. With runs that know their greatest timestamp it took 34 µs and 0.2 s.

`until` is a new timestamp, not the stable timestamp. Finding the latter means asking every shard, also those outside the filter. A read at a new timestamp waits in the store for the locks below it, which is the same wait.

## Events

- **New or changed link.** Reading the version before the interval would be a point read for each link. But the observer knows which it writes, and only an existing link is updated or deleted. So an update sets one bit of the value, the scan returns a cell's first and last write, and the first tells whether the link existed.
- **Deltas or totals.** Totals are idempotent and easier to consume. They cost one point read per changed counter: the stores' gets went from about 12% of their CPU to 20 to 29%. I had guessed 150 µs per change, and it is 30 to 85. That still breaks the budget, so totals are an option. Reading them 2,048 at a time left the feed up to 12 s behind at 8,000 changes a second; batches of 16,384 go out as parallel requests, and the worst was 7.5 s on a busier machine.
- **Clusters** have totals only, because a consumer cannot know the next canonical URL. The size is one point read. The canonical URL needs a scan only if the cluster has members that the interval did not write; those scans were 0.2% of the stores' CPU.

## Speed

Per page change, at 4,000 changes a second, one profile each:

| Step | Stores | Gateway |
|---|---|---|
| First version on the new engine | 34 µs | 36 µs |
| Old keys dropped in each cursor before the heap; the response grown in fewer steps | 21 µs | |
| Hosts decoded once, strings from an arena, escaping checked eight bytes at a time | | 22 µs |

Dropping keys above `until` in the cursors too removed a function that was 14% of the scan; its gain alone was lost in the noise. What remains in the stores is mostly cache misses on keys in memtables. In the gateway a sixth is the write to the socket, and the rest is spread thin.

Aliasing row keys into the response with `unsafe` saved one copy, and was dropped before it was committed: prefix coding of batches, which reuses the key's buffer, would have corrupted it silently.

The text form of `watch` first used `encoding/json`: 29 s of CPU for 3.2 million events, too slow to follow a busy cluster. With a streaming decoder it takes 1.3 s for 1.6 million.

Changes per CPU-second of whole runs, alternating, without and with a feed:

| Load | `crawl` | `watch` | `watch-totals` |
|---|---|---|---|
| 8,000 a second, seeds 41 to 43 | 1,505; 1,682; 1,424 | 1,525; 1,395; 1,392 | 1,532; 1,407; 1,345 |
| The same after the last changes, seeds 51 to 53 | 1,656; 2,049; 1,347 (stalled, at a load average over 130) | 1,822; 2,057; 1,573 | 1,455; 1,825; 1,482 |
| Saturated for 8 s, seeds 61 to 64, load average 230 to 720 | 2,400; 2,341; 2,496; 1,939 | 2,129; 2,256; 1,781; 1,885 | |
| The same, seeds 71 to 75, load average 25 to 60 | 2,366; 2,392; 2,789; 2,356; 1,995 | 2,257; 2,109; 2,088; 1,904; 1,771 | |

With seeds 61 to 64 the run with the feed had the higher rate each time, by 12 to 18%, which shows only that the machine decided them. With seeds 71 to 75 the rates were 31,925; 32,927; 37,094; 25,233 and 27,290 without a feed, and 29,066; 34,533; 26,175; 15,202 and 27,839 with one. Those runs also count the idle CPU of the 6 to 12 s in which the feed catches up. So the profiles give about 9% at 8,000 changes a second, and at saturation the bound is not established and may be missed.

On an idle machine, saturated for 15 s, the rates were 38,053; 34,663 and 32,772 without a feed, and 28,778; 29,135 and 35,127 with one.

I guessed that a saturated feed waits for its requests, and raised the read-ahead from two pages a shard to eight. In three pairs the slowest batch took 9.3 to 10.4 s against 6.4 to 9.7 s, and CPU per change rose by 14 to 23%. It was not committed.

## Keeping up with a saturated cluster

On an idle machine at 41,000 changes a second, the feed fell behind a retention of 15 s in five of five runs.

**Roofline.** 50,000 changes a second are 2.2 million keys, 1.5 million events and 290 MB of JSON a second. One core's socket writes carry 1.5 to 2 GB/s, or 7 million events, and that is the only serial step in the gateway. A consumer that writes a file reaches about 3.5 million. A merge of sorted runs and a copy of 200 bytes should cost about 0.3 µs an event, or 9 µs a change. The scan and the encoding cost more than that, but CPU was not why the feed fell behind.

| Cause | Fix | Gain |
|---|---|---|
| Each page's seek stepped over every key above `until`, to the end of each newer run. The later the feed, the slower each page. It was 78% of the scan's CPU in a saturated profile. | A cursor stops after 64 omitted keys. Memory runs know their least timestamp, and a cursor skips memtable chunks by their location alone. | The seeks left the profile. |
| One request in flight for the shard being sent, at 10 to 20 ms each under load. Other shards' read-ahead cannot help, since their output waits. | A full page comes with split rows, sampled from the runs, and the client reads those pieces in parallel. | Not measured alone. |
| One goroutine encoded, and waited for the lookups of clusters and totals. | Each page is a part with its own encoder and a bounded queue of chunks. | With the two above (45909c2): four of four runs passed, at 34,590 to 38,314 changes a second, against 26,512 to 40,490 without a feed. The slowest batches took 3.4 to 4.3 s. |
| Copies of each row and URL in fresh memory | Reused buffers, and one encoding for each target (7059a9b) | The gateway's CPU for 6.2 million events in `BenchmarkChangeBatch`: 3.5 to 3.8 s before, 2.2 to 2.9 s after, on a busy machine |
| A page's buffer grew in four steps | A pooled buffer and one copy | A quarter fewer bytes allocated; no visible change in CPU |
| `watch` allocated each type, copied each line twice and used CRC-32C | None of those | 0.47 million events in 0.28 s instead of 0.57 s as text, and 0.13 s instead of 0.17 s as JSON; one noisy run each |
| A shard that answered early filled the read-ahead, and the shards before it were then read a page at a time | Beyond a piece of unknown size, only such pieces are requested. The window went from 8 to 16, and the encoders from 5 to 9 (44127b1). | The slowest batch of a run: 3.0 to 4.0 s before, 1.4 to 2.1 s after, and 3.6 s in a machine's first pair |

I guessed that the last one was latency, and tripled the window: the slowest batches were 1.8 to 4.6 s, with two or three requests in flight on average. Timing each wait showed that up to 85% of a batch passed with the page limit reached.

Interleaving the shards' output would need no split rows, but its order depends on where shards are cut, and `watch` could not resume inside a batch.

Seeds 401 to 407 on an idle machine, alternately:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Changes a second, no feed | 26,306 | 39,557 | 38,192 | 40,487 | 41,110 | 40,467 | 39,800 |
| With a feed | 36,631 | 38,026 | 39,967 | 37,808 | 40,924 | 39,439 | 37,342 |
| Per CPU-second, no feed | 1,578 | 2,111 | 2,191 | 2,274 | 2,146 | 2,298 | 2,428 |
| With a feed | 1,818 | 1,899 | 1,963 | 1,949 | 2,025 | 2,148 | 1,915 |

The first run on a fresh machine was the slowest in all four series, with or without a feed. The feed still costs about 57 µs a change: 38 in the stores, of which profiles put 17 in the scan, and 21 in the gateway. Half of the scan is the merge of runs. Files do not know their least timestamp, so a batch with an old `until` still steps once through the newer files.

## Retention

A feed that pins nothing cannot continue an export that outlasts the retention. A feed that always pins its checkpoint lets one slow consumer stop garbage collection for the cluster. The rule between them needs no setting: a batch pins its start for as long as the time that it covers. A consumer that needs longer is falling behind, and a longer pin would not save it. Likewise a complete export keeps its snapshot for as long again as it took, so a short export holds nothing back.

That rule first counted wall time, so a slow store cost the consumer its position. Now only the time in writes to the consumer counts. The rest is bounded by a minute, or a feed that can never catch up would hold garbage collection back without end. A batch with `until` leaves its checkpoint pinned for the unused time. An interrupted batch leaves no pin: a consumer that crashes on one event and restarts would renew it for ever.

Cutting a long catch-up into short batches would give earlier checkpoints. But compacted runs span long intervals, so each batch would read them again, and fewer changes would share an event. A consumer can choose that with `until`.

To resume inside a batch, `watch` requests the same interval again and skips the lines that it has printed, comparing a checksum of them. That needs a deterministic order, which is why pages are read and encoded in parallel but sent in key order.

## Checks

Each of these mutations fails a test: no pin after an export, no pin during a batch, a pin without its time limit, the safe point compared with `until`, a scan that ignores locked deltas, no update flag, rollups summed as deltas.

A longer run had a retention of 8 s, 41 splits, 170 collections, and kills of two stores, a worker and three times the gateway. A separate Python consumer applied 3.9 million events with totals to the first export, and got the last export, with 1.8 million links, exactly. A second consumer that stalled for 45 s got the retention error.

One wrong answer turned up late, by reasoning and not by a test: a recreated cluster has no safe point for its first retention period, so it accepted a checkpoint of its predecessor and sent its whole index as additions. A checkpoint below the index's creation is now refused.

## Ranking rows and old link values

Both come from point reads at the batch's start, so indexing writes nothing more for them. Storing the old anchor in each link's tombstone was not built, since every index would pay for it. A batch of 60,000 page changes had 1.67 million events, 222,000 of them with old values. It took 2.04, 1.79 and 1.77 s, against 1.71, 1.71 and 1.70 s without the reads, alternately on one store with 8 cores. Its `link_features` were 45,450 events in 0.21 s. Cold reads were not measured.

A ranking cell is compared with its earlier value, because it is also written when only its page's state changes.
