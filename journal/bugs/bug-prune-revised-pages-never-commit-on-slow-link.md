# On a slow link, each attempt to ingest a greater `revision` gets 503

**Found by** a model testing [the timeout of ingests](bug-gateway-ingest-never-times-out-without-quorum.md).

**Symptom.** With an uplink of 1.5 to 10 Mbit/s, pages with the stored `fetched_at` and a greater `revision` got 503 in every attempt. First versions of the same size succeeded.

**Cause.** Each such page is uploaded again in a transaction, whose uploads do not count as progress. Up to 256 of them share the link, so none commits within the timeout.

**Status.** Open, as `revised-pages-time-out-on-slow-link`. No fix was tried. Counting the uploads of each transaction's first attempt is the likely one.

**Test.** `TestRevisedPagesCommitOnSlowLink` is expected to fail.
