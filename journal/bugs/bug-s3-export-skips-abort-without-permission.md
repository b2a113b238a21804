# An export skips the abort of delayed uploads

**Who found it:** a model reading the code.

**How it showed:** in a test, an export succeeded although it could not list uploads. A [delayed upload](bug-delayed-s3-upload-adds-file-to-later-export.md) could then add a file to it.

**Cause:** `AbortStaged` ignored a denial.

**Fix:** the export fails before it deletes a file, and names the two permissions, which v0.4.0 already documented as required.

**Test:** `TestS3ExportFailsIfItCannotAbortUploads`.

**Cost:** an export that omits files needs those permissions, however small it is.
