# A late Unregister made a combine queue skip committed updates

**Found by** a model following leads in the backfill code.

**Symptom.** A removal and a later registration were delayed on their way to one shard. After `Wait`, 375 of 400 updates were applied, and nothing reported the others.

**Cause.** A backfill with a `BackfillColumn` waits until every shard of the table is registered. It asked only for the observer's name, so a shard's earlier registration passed. The removal then ended that one, and an update notified that shard after the other had finished its backfill.

**Fix.** The check reads each shard's registration, and requires its registration or last call to be at or above the backfilling shard's registration. A removal that the backfilling shard has survived can then end no other shard's. The cached result is keyed by that timestamp too, since a second round of `Register` restarts a backfill under the same backfill timestamp.

**Tests.** `TestBackfillWaitsForShardWithEarlierRegistration`.
