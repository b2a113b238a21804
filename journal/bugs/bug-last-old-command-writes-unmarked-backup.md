# The `backup` command of v0.4.0 writes cells of cluster version 8 in format 4

**Who found it:** a model testing the last fixes.

**How it shows:** after `upgrade finalize` and a revert, that command exits with 0. v0.4.0 restores the backup, shows a `last_seen_at` that no record had, and fails the ingest of its own export.

**Cause:** only the command [selects the format](bug-gating-v040-restores-backup-of-version-8.md), and the gateway serves a command of any release.

**Open,** as `old-command-writes-unmarked-backup`. No fix was attempted. The command could announce format 5, and a gateway of cluster version 8 could refuse requests without it.

**Test:** `TestRollingUpgradeRefusesBackupOfPreviousRelease`, which is marked as expected to fail.
