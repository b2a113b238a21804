# An ingest of small pages never ends over a slow link

**Who found it:** a model testing the fixes for slow links. 997f42e has the bug too.

**How it showed:** with 8 Mbit/s from the gateway to the store, `ingest` of 33 MiB got 503 until it gave up, with 714 of 4,000 pages confirmed.

**Cause:** the 10 s timeout of a batch included its wait behind earlier batches. Once those took over 10 s, every batch timed out, and the retries kept the queue that long.

**Fix:** the timeout is postponed while some page that took over a second has committed in the last 10 s, by at most 1 s for each 512 KiB that the gateway held when the batch began. Adding that time to every timeout was rejected: under load, the pages of an unavailable shard would wait for minutes.

**Test:** `TestPagesWaitBehindBacklogOnlyWhileItDrains`. The ingest above now took 34 s.

**Cost:** while other shards commit slowly, a page of an unavailable shard gets its 503 later. Below about 4 Mbit/s (calculated), a long queue can still time out.

That cost was [`ingest-times-out-on-slow-link`](bug-ingest-times-out-on-slow-link.md).
