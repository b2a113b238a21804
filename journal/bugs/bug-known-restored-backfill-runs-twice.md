# A restore ran a strong observer twice after a retried registration

**Found by** a model checking the documented limits.

**Symptom.** 120 rows that were written once had two runs in the restored cluster.

**Cause.** The backup took the greatest backfill timestamp of all shards, which was above the acks of the shards that were registered first.

**Fix.** [Registrations now have timestamps, and reach every shard](bug-merge-runs-backfill-twice.md), which also has the costs. A backup has the earliest.

**Tests.** `TestRestoreOfRetriedRegistrationRunsEachRowOnce`.
