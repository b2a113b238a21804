# A repair beside a restored backlog left pages unindexed

**Found by** a model testing the operator's tools. A backup had lost notifications. Right after its restore, `verify --repair` made no correction, and a new ingest and `wait` left 3,069 of 12,000 pages unindexed for good.

**Cause.** Verification takes a source version above the watermark for pending. Restored cells have the timestamp of the restore, and restored notifications their old ones. So one unprocessed notification made every unindexed page look pending, with or without a notification of its own.

**Fix.** The repair notifies each pending page that was written before the present history, since only a restore or recovery loses notifications. Waiting for the watermark instead would make a repair depend on a worker. Plain `verify` still counts such a page as pending until the watermark has passed it.

**Test.** `TestRepairNotifiesPagesThatAreHiddenBehindABacklog`.

**Cost.** One more notification for each such page in each round of a repair.
