# A backfill after the upgrade skipped the rows of a removed observer

**Found by** a model, as the cost of [its fix for repeated runs](bug-observers-added-backfill-repeats-runs.md).

**Symptom.** Under 997f42e a strong observer processes a row and is removed, and another is registered with its name, without `Backfill`. After the upgrade `Backfill` is turned on. The row gets no run.

**Cause.** That release's removal leaves the acks, and it stores no timestamp for a removal or for a registration without a backfill. So the registration counts as older than each ack.

| Attempt | Result |
|---|---|
| `Registrations.Register` replaces an unknown registration timestamp with that of the backfill | The row runs, but so does each row that the observer itself has processed: `TestAddingBackfillAfterUpgradeDoesNotRepeatProcessedChange` fails with 2 committed runs for one change. |
| Refuse to turn `Backfill` on for such a registration | Chosen. It also refuses an observer whose name was never reused, so its owner can state that with `AssumesNameNotReused`. |

The histories with and without the removal leave the same column and the same ack, and require opposite results. No rule over the stored state is correct for both.

**Fix.** `Register` reads all shards first, and fails with `ErrAmbiguousBackfill`, which names both ways out. A check in each store would not do: a shard outside the table has no such column, would store the backfill, and would spread it in the next merge. A weak observer has no acks, and is not refused. The cost is that a new strong observer with `Backfill` starts on no shard while one is unavailable.

**Test.** `TestAddingBackfillAfterUpgradeRunsRowOfRemovedObserver`.

**What remains is [a limit](../../docs/reference/limits.md#undetectable-cases).** If `AssumesNameNotReused` is set although the name was reused, the row gets no run and no error. `TestNewRegistrationRunsRowThatFalseAssumptionOfUnusedNameSkipped` checks the remedy. By the argument above no check can refute the statement, so only removing the option would prevent it. v0.4.0 has released it, and a program that sets it truthfully must keep working, with no repeated run. That program and one that sets it wrongly present the same stored state and the same call, so no fix exists.
