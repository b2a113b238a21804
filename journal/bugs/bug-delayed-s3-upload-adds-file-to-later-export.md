# A delayed upload adds a file to the next export

**Who found it:** a model fixing [delayed deletions](bug-delayed-s3-deletion-removes-exported-file.md).

**How it showed:** in a test, the PUT of a failed export arrived after an export with other `--files`. The prefix then had files of two snapshots.

**Cause:** the PUT required only that the object was absent, which holds for a file that the next export omits.

**Fix:** an export publishes every file as a multipart upload, and aborts the uploads of the names that it omits before it deletes those. An expiring signature would not do, since a body can stall after the server has accepted its header.

**Test:** `TestS3DelayedUploadAddsNoFileToLaterExport`.

**Cost:** three more requests for a small file, and one for an omitted file. The entity tag of a small file is no longer its MD5. It needs the documented permissions to list and abort uploads.
