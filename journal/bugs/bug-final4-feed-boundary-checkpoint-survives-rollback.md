# A feed's checkpoint at a whole millisecond survives a rollback

**Who found it:** a model testing the last fixes.

**How it showed:** a consumer computed `until` from a time. After a rollback of all directories, that checkpoint got 200 as `since`. The consumer had a count of 110, and the index 10.

**Cause:** the first and last timestamp of each millisecond are accepted without a check, so that programs can compute timestamps.

**Fix:** a feed refuses a boundary as either end of a batch if it lies in [a gap that may follow a rollback](bug-final4-second-consumer-validates-lost-checkpoint.md). No batch of this history ends there. Checkpoints of earlier releases are in no such gap. Queries still accept each boundary.

**Test:** `TestLostCheckpointAtMillisecondBoundaryIsRefused`.

**Cost:** a `since` that is computed from a time in the downtime of a reboot of all coordinators gets 410. A boundary from before the oracle's epoch costs up to two calls to the coordinators for each batch.

**Still open,** as `computed-checkpoint-accepted-outside-downtime`: the cases in that file, and another cluster if the request has no `index_id`.
