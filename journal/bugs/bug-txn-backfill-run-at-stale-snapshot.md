# A backfill ran at a snapshot that lacked the cell

**Found by** a model testing transactions and observers.

**Symptom.** A worker with slow links registered a backfilled observer under writes. `Wait` succeeded, and 6 to 26 cells had never been seen.

**Cause.** A backfill notified each row with one timestamp from before the registration, although it also stood for commits between that timestamp and the shard's registration. A worker runs a row at its round's snapshot if the row's timestamp is not above it. Combine queues and page observers share that path.

**Fix.** A cell that is newer than the backfill's timestamp gets a second notification, with its commit timestamp. The first holds the watermark at zero, and the second selects the snapshot. Cells from before the present history get none, since a restore gives every cell the timestamp of its import. With `BackfillColumn` the second is at most the timestamp at which all shards were registered.

Marking backfilled rows in the claim was rejected: the ack of a late run of an earlier registration would still hide the change.

The search for the same mistake found its converse. A lock that is released after the registration notifies with an earlier timestamp, so its run could leave an ack below the backfill's timestamp, and run again. A claim now gives no row a timestamp below that. Restores are not affected: a read from before one is refused.

**Tests.** `TestBackfilledRowIsNotOfferedToSnapshotThatLacksItsCell`, `TestRowIsNotOfferedToSnapshotBelowBackfillTimestamp`.

**Cost.** A field in the backfill command, and a second notification for the cells that changed since the registration.
