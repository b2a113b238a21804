# A write token can end a chain of backups

**Who found it:** a model reading the documented limits.

**How it showed:** the `write` scope could delete, acknowledge or shorten a backup's feed. Its own feed with a huge `max_lag` held garbage collection without an alert.

**Cause:** all feeds had one scope, and the alert was relative to the limit.

**Fix:** feeds named `cutwater-backup.…` need the `admin` scope, as backups do. Any other feed alerts after a day at the latest.

**Test:** `TestWriteTokenCannotChangePinOfBackupOrRevert`, and `deploy/prometheus/alerts_test.yml`.

**Cost:** a consumer that lags for over a day by design raises a warning.
