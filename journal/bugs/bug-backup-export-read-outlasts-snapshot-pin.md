# The read of the earlier export outlasted the pin of the new snapshot

**Who found it:** a model testing the fixes of backups and exports.

**How it showed:** with a throttled link to S3 and a retention of 10 s, `export` exited with 0, and `watch --since` its snapshot got 410 immediately.

**Cause:** only the request for a segment extends the pin. [Verifying the earlier files](bug-last-export-deletes-edit-of-equal-length.md) follows the last one.

**Fix:** the command requests an empty segment every 5 s while it publishes, and once at its end. If that last request fails, it warns, since the files are complete.

**Tests:** `TestS3ExportRenewsPinDuringAndAfterPublication` and `TestExportRenewsPinWithEachFileAndFilter`.

**Cost:** at least one more request, and up to 10 s if no gateway answers it.
