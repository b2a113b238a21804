# One cut S3 response leaves a part of an export

**Who found it:** a model testing backups.

**How it showed:** the prefix had two new files, and none of the earlier export.

**Cause:** the SDK reports a body that ends before its root element as `io.ErrUnexpectedEOF`, which was not retried. The failed export then discarded its staged files.

**Fix:** such a response is retried. An export that fails while it publishes keeps its staged files for `--resume`.

**Test:** `TestS3TransfersSurviveFaults/no_body`, `TestS3ServesAllCommands/export`.

**Cost:** none.
