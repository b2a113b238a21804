# On a slow link, each attempt to ingest a greater `revision` gets 503

**Found by** a model testing [the timeout of ingests](bug-gateway-ingest-never-times-out-without-quorum.md).

**Symptom.** With an uplink of 1.5 to 10 Mbit/s, pages with the stored `fetched_at` and a greater `revision` got 503 in every attempt. First versions of the same size succeeded.

**Cause.** Each such page is uploaded again in a transaction, whose uploads do not count as progress. Up to 256 of them share the link, so none commits within the timeout.

**Fix.** Every request of a transaction's first attempt counts while it waits for the link. Attempts after a conflict and repeated commit requests do not, so the wait stays finite.

**Failed attempt.** Counting only prewrites left one page of 400 unconfirmed. It had a batch of its own, whose small requests waited behind the other batch's uploads.

**Tests.** `TestRevisedPagesCommitOnSlowLink` fails without the fix. `TestRevisedPagesWithoutQuorumTimeOutOnSlowLink` checks that the timeout still ends.
