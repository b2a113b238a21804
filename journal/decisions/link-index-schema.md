# Link index: schema, ingest and verification

All figures are from a 32-core AMD EPYC VM that other jobs were using (load average 40 to 250), with Go 1.26. They are magnitudes, and worth redoing on an idle machine. Options marked "not built" were rejected by reasoning, not by measurement.

## Schema

The problem: four views that are never torn, within 660 µs of CPU per change for the whole system. The baseline took the simple schema: a row per reverse link, a blind count delta in a table of its own, and two copies of each page with an ack cell. The present one is in the comment of package `linkindex/internal/schema`, and differs in three ways:

| Commit | Change |
|---|---|
| `b673c9f` | The indexed version is a reference to the source version, so a page is stored once. |
| `f121eea` | The indexed version is the observer's ack, which saves a read and a write per page. |
| `eec79c9` | A count lies in the row before its target's links, and a source on the same host is stored relative to its target. |

[reverse-link-layout.md](reverse-link-layout.md) compares it with packed cells and with target IDs, and [page-storage.md](page-storage.md) with blind revisions. `linkindex/internal/schema/inlinks.go` alone knows how links and counts are encoded; pre-splitting and verification also name their table. The measurements in this entry are of the baseline.

| Choice | Alternative (not built unless linked) | Why |
|---|---|---|
| URL keys with a reversed host | [Fixed-width IDs](reverse-link-layout.md) | No collisions and no lookup to list a source. The cost is the target URL in every link key. |
| The scheme as one byte after the host | The scheme first | A site's http and https pages share a range. |
| `0x00` between target and source | Escaping, or a length prefix | A normalized URL has no zero byte, and `NewVersion` checks that. A length prefix would scatter a domain. |
| Escaped content hashes | The same separator | A hash is opaque and may hold zero bytes. Escaping keeps the order, so export joins sizes and members in one pass. |
| Three initial shards per URL-keyed table | Many | Each shard that a transaction touches costs Raft entries, and these boundaries never merge. |
| Splitting only at creation | In every `Open` | The first version did that, which made every process start depend on every view shard. |

With one replica on four stores, the balancer put all three page shards on one store. Pre-splitting allows a spread and does not cause one.

## Page encoding and diff

Links are sorted and prefix-coded. The diff merges two decoders and never builds a link list; keys come from a 16 KiB arena. Ingest encodes on arrival, so its queue holds compact values, and it compares fetch times in the header and decodes only on a tie.

`go test -bench . -benchmem -cpu 1 -count 3 ./linkindex`, on the first 50,000 changes of seed 1:

| Per change | Time, three runs | Allocations | Other |
|---|---|---|---|
| Validate and encode | 20.3, 16.2, 15.2 µs | 3 | 2,538 bytes, from 3,886 bytes of targets and anchors |
| Diff, without the write buffer | 16.6, 12.9, 15.5 µs | 7.4 | 46.5 writes |

One run of 200,000 changes through `cutwater ingest` on three stores took 40 s in 687 transactions. CPU per change: gateway 120 µs, workers 205 µs, stores 1,610 µs. In a gateway profile, parsing took 45% and encoding 11%. So this code is a small part of the cost, and the number of rows that it makes the stores write is the large part.

Prefix coding has a cost: a page of 12 KB can expand to 16 MB of rows, so 512 such pages would not fit a transaction. The observer gives up on a batch past 32 MiB of writes, and the worker bisects it. One page always fits: `limits_test.go` replaces every link of pages at each limit. Such a commit took 0.8 s, and 21 s under the race detector, where those tests are left out.

A batch read was at first bounded in rows and not in bytes, so a worker or ingest could read 512 pages of 16 MiB at once. Since `99e15ef`, `BatchGet` returns `ErrTooLarge` past 128 MiB, and both bisect on it.

## Ingest batching

Pages of all requests share transactions. A row is in one transaction at a time; a later version waits on the batch that has it. When no transaction is running, the next starts after 1 ms per page of the previous one, less one, and after 60 ms at most (25 ms in the baseline). A lone page thus has no delay, and above 1,000 pages/s batches grow. A fixed delay would slow a sequential client, and no delay would make a transaction per commit latency at any load (neither was built).

### Overload

`ErrOverloaded` is not passed straight back, since that would discard parsed pages of every request in the batch. Accepted pages retry for 5 s, and meanwhile new requests get 429 unparsed.

Three stores, `GOMAXPROCS=1` per process, `--max-backlog 2000`, requests of 100 changes, 20 s after 8 s of warm-up, a fresh cluster for each run, alternating. `verify` passed after all of them.

| Pair | 16 closed-loop clients, changes/s | Offered open loop | Acknowledged | Gateway peak memory |
|---|---|---|---|---|
| 1 | 1,905 | 5,715 | 2,265 | 177 MiB |
| 2 | 1,965 | 5,895 | 1,930 | 212 MiB |
| 3 | 1,870 | 5,610 | 1,590 | 222 MiB |

Goodput at three times capacity was 119%, 98% and 85%. Before the timeout change below it was 123%, 71% and 117%. The spread is as large as any effect, so this shows no collapse and nothing finer.

The parser's own bound is tens of MiB per request, too much for 128 requests. Only long lines and compressed bodies come near it, so those take one of four slots. A short line of relative links against a 4 KB URL still expands to 16 MiB while it is parsed; that is bounded only by the number of requests.

### An unavailable shard

A failed transaction is retried in one lane per shard, and a failing shard's lane has its own memory budget. Bisection alone (not built) would meet the dead shard again in every new batch.

Wrong guess: that the client's `ErrUnavailable` comes soon enough. It takes 5 s or more, and in that time the stuck transactions hold every slot. Test: one replica on seven stores, ten one-page requests per second to each page shard, one store stopped with SIGSTOP for 21 s.

| Timeout of a transaction | Worst latency on the healthy shard | Once isolated |
|---|---|---|
| 10 s | 6.0 s (one run) | at most 0.17 s |
| 8 × mean latency, 1 to 10 s; 10 s in a lane known to fail | 1.04 s and 0.33 s (two runs) | at most 0.13 s |

No request to the healthy shard failed, and the final count equalled the acknowledged pages. The price is one or two abandoned attempts when latency suddenly rises past 1 s on a healthy cluster.

## Verification

Sorting both sides needs disk, and a map needs memory per link (neither was built). Instead each number in a row adds `number × hash(row)` to a bucket, with opposite signs for recomputed and stored rows. The sum is linear, so a stored count of n cancels n links without grouping them. Sums have 128 bits: with 64, two errors that are multiples of a large power of two could cancel. A second pass runs only if buckets differ.

Checking the newest source version against the watermark is not enough, because a version above the watermark hides an older one that was never indexed. Pending pages are therefore also read at the watermark.

70,000 pages with 2.7 million links took 5.1 s, with 11 s of gateway CPU and 37 s in the stores. Exporting them (849 MiB) took 12 s, with one sequential scan per file.

## Do the tests fail without the guards?

| Removed | Failing test |
|---|---|
| One transaction per row | `TestOneURLIsNeverInTwoTransactions` |
| Separate budget for blocked pages | `TestUnavailableShardDelaysOnlyItsPages` |
| Raising the read floor after a wait | `TestSnapshotOptions` |
| The read floor at start | `TestRestartedGatewayReadsAboveEveryEarlierTimestamp` |
| The same-domain check for external links | `TestDomainRules`, `TestViewsAreNeverTornUnderConcurrentWritersAndWorkers` |
