# A block in progress skips the pages whose sweep a recovery has lost

**Who found it:** a model testing histories of requests under faults.

**How it showed:** `recover-shards` continued a shard of pages from a stale copy while a `block` was `applying`. `verify --repair` passed, `block` exited 0, and 200 to 253 of 600 links to the blocked URL stayed visible.

**Cause:** the cursor is in the block's cell, and the notifications are in the shards of the pages. The recovery kept the first and lost the second. `verify` checks only `active` blocks.

**Fix:** a sweep, and the gateway that takes one over, reset a cursor whose cell precedes the present history.

The other progress records were read for the same mistake:

| Record | Result |
|---|---|
| The sweep's cursor, against a repair | The sweep finds pages through view rows, which a repair can add behind the cursor. A repair now restarts the sweeps in progress before each verification that follows a correction. Restarting at every repair would let periodic repairs starve a long sweep. |
| The cursors of the schema upgrade | A verification skips redirects during the upgrade, so a repair passed and the upgrade then ended without the lost rows. A repair now completes the upgrade first. |
| A backfill's cursor | It is in the shard of its notifications, and in the same log entries. |
| The repair token, verification cursors, export plans | Each belongs to a snapshot, which a new history refuses. A repair always ends with a new verification. |
| The replicas of the block fence | They vouch only for a list that was read in the present history. |
| Restore receipts | A restore from an earlier history is refused. |
| The cursor of `expire` | Its client holds it, and a lost deletion is a lost commit. The runbook now says to repeat the command. |

**Tests:** `TestSweepRestartsInNewHistory`, `TestRepairRestartsSweepThatHasPassedAMissingLink` and `TestRepairCorrectsRedirectsBehindTheCursorOfAnUpgrade`.

**Cost:** a sweep in progress scans its range again after those events. Each round of a repair makes two more small transactions.
