# Live pages with many links waited behind a paused bulk load

**Found by** a model testing the clients. With the worker paused and a bulk load of pages with 1,500 links, a live page with 600 links took 7 to 10 s, or got 429.

**Cause.** The live and the bulk batcher shared one expansion window, which admits in order of arrival. Bulk pages that the stores refused kept their bytes for 10 s.

**Fix.** Each batcher has its own window. The same live pages then took at most 0.02 s.

**Test.** `TestLargeLivePageDoesNotWaitForLargeBulkPages`.

**Cost.** With both priorities in use, a gateway admits at least 64 MiB of unindexed links instead of 32, and polls the watermark for each window.
