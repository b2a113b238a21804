# A gateway that started during a restore never upgraded the schema

**Found by** a model reproducing a documented suspicion. The gateway started after the suffix list of a schema 1 backup was imported, and before its schema version. Redirect queries got 503 until the next start of a gateway.

**Cause.** The gateway upgraded once for each index ID. It took that ID from the imported suffix list, whose timestamp is the one at which the restore's history later starts, so the ID did not change.

**Fix.** It upgrades once for each start of a history.

**Test.** `TestGatewayThatStartsDuringRestoreUpgradesTheSchema`. The fix has no cost.
