# A stalled S3 deletion removes a later file

**Who found it:** a model reading the code.

**How it showed:** a test plays a server that accepts a deletion, loses the response, and executes it after the signature has expired. It removed a later object with equal content.

**Cause:** the server checks the expiry on arrival, and the only condition of a deletion is the entity tag, which depends on the content.

**Why it stays open:** the client cannot cancel an accepted request. The [alternatives to deleting](bug-delayed-s3-deletion-removes-exported-file.md) were worse.

**Test:** `TestS3StalledDeletionKeepsLaterObject`, expected to fail.
