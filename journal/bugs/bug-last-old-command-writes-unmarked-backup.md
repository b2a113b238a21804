# The `backup` command of v0.4.0 wrote cells of cluster version 8 in format 4

**Who found it:** a model testing the last fixes.

**How it showed:** after `upgrade finalize` and a revert, that command exited with 0. v0.4.0 restored the backup, showed a `last_seen_at` that no record had, and failed the ingest of its own export. Another encoding of reverted records has since removed those two symptoms, but not the other cells of that version.

**Cause:** only the command [selected the format](bug-gating-v040-restores-backup-of-version-8.md), and the gateway serves a command of any release.

**Fix:** at cluster version 8, a gateway gives a backup the schema version `3-cluster8`. The command of v0.4.0 copies that into its manifest, and sends it with a restore. A gateway of v0.4.0 refuses the unknown version, and a current one refuses it at cluster version 7. That also covers a program that imports chunks itself.

**Tests:** `TestRestoreRefusesFormat4BackupOfLaterClusterVersion`, and `TestRollingUpgradeMarksBackupOfPreviousRelease` on processes of v0.4.0. The latter replaces a marked test that required the old `backup` to fail, which presumed the rejected design. It requires instead that v0.4.0 refuses the result, and that a finalized cluster restores it.

**Cost:** the `revert --from-backup` of v0.4.0 refuses such a backup too; the current command accepts it.

**Rejected:** refusing requests without a new header would stop the scheduled backups of a forgotten machine, and every program that follows the OpenAPI document of v0.4.0. The first suffix was `+cluster8`, which became a space in a URL that a test did not escape.
