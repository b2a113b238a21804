# The command and a gateway of v0.4.0 write an unmarked backup after `upgrade finalize`

**Who found it:** a model testing the fixes of backups and exports.

**How it shows:** the manifest has the schema version `3`, so a cluster of version 7 restores cells of version 8.

**Cause:** no program of this release takes part in writing the manifest. [With a current command](bug-backup-late-old-gateway-writes-unmarked-backup.md) or [a current gateway](bug-last-old-command-writes-unmarked-backup.md), the backup is marked.

**Status:** open. The stores could refuse the backup reads of an old gateway at version 8. That was not tried: it stops scheduled backups that a current cluster restores correctly.

**Test:** `TestRollingUpgradeMarksBackupThroughGatewayOfPreviousRelease`, marked as expected to fail.
