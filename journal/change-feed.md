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

I guessed that a saturated feed waits for its requests, and raised the read-ahead from two pages a shard to eight. In three pairs the slowest batch took 9.3 to 10.4 s against 6.4 to 9.7 s, and CPU per change rose by 14 to 23%. It was not committed. The next thing to try is encoding shards in parallel into ordered buffers.

## Retention

A feed that pins nothing cannot continue an export that outlasts the retention. A feed that always pins its checkpoint lets one slow consumer stop garbage collection for the cluster. The rule between them needs no setting: a batch pins its start for as long as the time that it covers. A consumer that needs longer is falling behind, and a longer pin would not save it. Likewise a complete export keeps its snapshot for as long again as it took, so a short export holds nothing back.

Cutting a long catch-up into short batches would give earlier checkpoints. But compacted runs span long intervals, so each batch would read them again, and fewer changes would share an event. A consumer can choose that with `until`.

To resume inside a batch, `watch` requests the same interval again and skips the lines that it has printed, comparing a checksum of them. That needs a deterministic order, which is why shards are read ahead in parallel but encoded in key order, on one core.

## Checks

Each of these mutations fails a test: no pin after an export, no pin during a batch, a pin without its time limit, the safe point compared with `until`, a scan that ignores locked deltas, no update flag, rollups summed as deltas.

A longer run had a retention of 8 s, 41 splits, 170 collections, and kills of two stores, a worker and three times the gateway. A separate Python consumer applied 3.9 million events with totals to the first export, and got the last export, with 1.8 million links, exactly. A second consumer that stalled for 45 s got the retention error.

One wrong answer turned up late, by reasoning and not by a test: a recreated cluster has no safe point for its first retention period, so it accepted a checkpoint of its predecessor and sent its whole index as additions. A checkpoint below the index's creation is now refused.
