# Ingest times out on every attempt below 5 Mbit/s

**Who found it:** a model testing [the earlier fix for slow links](bug-progress-slow-link-ingest-livelocks.md).

**How it showed:** with 2 Mbit/s from a gateway to three stores, a request of 2,000 pages and 18 MB got 503 after 35 s, with 1,279 pages unconfirmed.

**Cause:** each extension of a batch's timeout assumed 512 KiB/s, and the only sign of progress was a commit in the last 10 s.

**Fix:** the timeout does not end within 10 s of a time at which a request of the batch waited for a busy connection to a store that responds. Late commits still postpone it, at any rate, but only those of the same or an earlier batch. The request above now succeeds in 86 s.

The first attempt changed only the rule for late commits. It passed the simulated test, and the real request failed after 14 s: three messages of 1 MiB share the link, so nothing commits in the first 10 s.

**Tests:** `TestIngestOutlastsUploadOnSlowLink`, `TestPagesWaitBehindBacklogThatDrainsSlowly`. `TestLaterPagesDoNotPostponeTimeout` shows the bound.

**Cost:** on a slow link a request waits for its upload instead of getting 503. Retries also counted as uploads, which was [a regression](bug-gateway-ingest-never-times-out-without-quorum.md).

**Still open:** `large-transaction-times-out-on-slow-link`, in `TestLargeTransactionPassesSlowLink`. A transaction has 30 s to lock its rows, so a worker needs about 5 Mbit/s for a page of 16 MiB. The same extension was not applied there: its locks hold back the stable timestamps of their shards, so one slow worker would delay every reader, and keep a row that a faster worker could index.
