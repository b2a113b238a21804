# A response without a result ends an S3 listing

**Who found it:** a model testing backups.

**How it showed:** `ingest` exited with 0 after 10 of 30 objects.

**Cause:** the SDK returns an empty last page for a body without a root element.

**Fix:** the [check of results](bug-backup-s3-empty-completion-response-counts-as-success.md) repeats such a request, and one whose page is truncated and has no continuation token.

**Test:** `TestS3TransfersSurviveFaults/no_result`.

**Cost:** none.
