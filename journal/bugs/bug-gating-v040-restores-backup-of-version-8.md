# v0.4.0 restored a backup of cluster version 8, and misread it

**Who found it:** a model testing the version gates.

**How it showed:** `restore` exited with 0. A page then had a `last_seen_at` that no record had, and the ingest of the cluster's own export got HTTP 500.

**Cause:** the new cells were gated, but a backup that contained them kept format version 4. No restore compared the cluster versions.

**Fix:** a backup of cluster version 8 has format version 5, which v0.4.0 rejects. A merged copy keeps the version of its newest member. `restore` refuses such a backup while the target has cluster version 7, since nodes of v0.4.0 may still serve it.

**Cost:** only a backup from before `upgrade finalize` leads back to v0.4.0. By its code, the `backup prune` of v0.4.0 removes nothing from a directory that has a later one. `restore` sends one more request. The check is in the command, so a program that imports chunks itself does not get it.

**Tests:** `TestBackupFormatVersionChangesAtFinalize`, `TestRestoreRefusesBackupOfLaterClusterVersion`, and the fixtures `backup-5` and `chain-5`.
