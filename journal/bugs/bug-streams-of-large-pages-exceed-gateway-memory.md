# Exports and feeds of large pages exceed a gateway's memory

**Who found it:** a model testing limits under load.

**How it showed:** with pages of 16 MiB, ten exports of `pages.parquet` took a gateway with `--memory=1GiB` to 2 GiB, and six feeds to 1.6 GiB.

**Cause:** a stream reserves 24 or 16 MiB, and each of its eight goroutines held a whole page, decoded and encoded. The scans read further pages ahead, and the encoders kept their largest buffer.

**Fix:** a page of 1 MiB or more, stored or decoded, waits for a reservation before it is decoded, and holds it until it is written. A large value is dropped meanwhile and read again, as is a large response that arrives ahead of its turn. Encoders free their large buffers.

The reservations have their own pool, an eighth of `--memory` up to 512 MiB. In the pool of the streams, those that wait could hold all of it. A refusal was rejected, since it would cut a response that has begun.

Ten streams of twelve pages of 15 MB, at `--memory=1GiB`, whose clients paused for 3 s, in one run each:

| Request | Peak before | Peak after | Time before | Time after |
|---|---|---|---|---|
| `pages.jsonl` | 1,103 MiB | 449 MiB | 5 s | 12 s |
| `pages.parquet` | 2,590 MiB | 683 MiB | 5 s | 13 s |
| Feed of `pages` | 2,620 MiB | 437 MiB | 5 s | 13 s |

**Test:** `TestStalledStreamsOfLargePagesStayWithinTheirMemory`. It replaces a test that required a 429 for the second stream, which now waits.

**Cost:** a large value is read two or three times. At 1 GiB one page of the largest size is sent at a time, so a client that stops reading delays the large pages of other streams, until its idle timeout of 2 minutes. A page of over 2 MiB ends its Parquet row group. The delay proved far wider, and [was fixed](bug-gateway-slow-export-stalls-other-feeds.md).
