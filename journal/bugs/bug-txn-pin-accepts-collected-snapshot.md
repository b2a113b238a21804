# A new leader accepted the pin of a collected snapshot

**Found by** a model testing the transactions.

**Symptom.** After a failover of the coordinators, `Pin` succeeded although reads failed, and the pin held garbage collection back.

**Cause.** Each leader began with a fence of 0.

**Fix.** The fence is replicated before it is sent to a shard. A leader also refuses and ends the pins below the start of the history, and below a safe point that a store reports, which covers an upgrade. It confirms its leadership before it answers, since a deposed leader had the same fault.

**Tests.** `TestNewLeaderRefusesPinOfCollectedSnapshot`, `TestPinBelowSafePointOfShardIsRefused`.

**Cost.** A round trip to a quorum for each pin and renewal.
