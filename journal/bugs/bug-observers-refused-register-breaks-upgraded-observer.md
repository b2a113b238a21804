# A refused `Register` made each later one fail

**Found by** a model testing [ordered registrations](bug-merge-runs-backfill-twice.md) after an upgrade. No release has it.

**Symptom.** After a refused call for another column, `Register` and `Run` failed for both columns until the observer was removed.

**Cause.** The previous release told only the table's shards. Those refused the call, and the others stored its column. Two concurrent first calls could leave the same state.

**Fix.** `Subscribe` inspects all shards, and refuses a conflict before it writes. It waits for that only 1 s, so that an unavailable shard does not keep the others from being registered. Shards can therefore still differ. The column with the earliest registration timestamp then replaces the others at its next call. Only a client that has found that column in a shard asks for it: otherwise a late request could replace a complete registration.

**Tests.** `TestRefusedRegistrationAfterUpgradeHasNoEffect`, `TestUpgradedObserverSurvivesConflictingRegistrationDuringOutage`, `TestEarliestOfConflictingRegistrationsTakesPrecedence`.

**Cost.** One more request to each shard for each `Register`.
