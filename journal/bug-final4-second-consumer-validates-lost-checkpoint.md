# One consumer's `until` makes another's lost checkpoint valid

**Who found it:** a model testing the last fixes.

**How it showed:** two consumers computed the same steps. After a rollback of all directories, the slower one requested a step that the faster one had applied before it. The lost checkpoint of the faster one then got 200 instead of 410. It had a count of 110, and the index 10.

**Cause:** the coordinators [record a computed `until`](bug-identity4-feed-refuses-until-between-checkpoints.md) for all clients, and the value does not tell in which term it was recorded.

**Open,** as `second-consumer-validates-lost-checkpoint`. No fix was implemented. A batch could end at a timestamp with the term's tag instead of at `until`. But a consumer that passes its own `until` as the next `since` would then be refused, and the same `since` and `until` could give different lines. Without the record, each computed step is refused again.

**Test:** `TestLostCheckpointIsRefusedAfterBatchOfSecondConsumer`, marked as expected to fail.
