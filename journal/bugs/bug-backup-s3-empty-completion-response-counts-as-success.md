# An abandoned completion of an upload counts as success

**Who found it:** a model testing backups.

**How it showed:** `backup` exited with 0 without one of its files.

**Cause:** S3 sends status 200 before the result, and the SDK returns no error for a body without a root element.

**Fix:** a middleware inside the SDK's retry loop requires the result of each request: an entity tag, an upload ID, or a listing. A backup also compares its listing with its manifest before it writes `SHA256SUMS`.

**Test:** `TestS3TransfersSurviveFaults/no_result`. AWS itself was not run.

**Cost:** one more listing for each backup.
