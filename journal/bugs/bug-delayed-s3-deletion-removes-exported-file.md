# A delayed deletion can remove a file of the next export (open)

**Who found it:** a model reading the code.

**How it showed:** in a test, a DELETE that was held back removed an object written after it was sent. An export needs a request that stays in transit for over 8 s, while a second export takes the lock and publishes.

**Cause:** an export deletes the earlier files before it publishes, so that a crash leaves no mix. The only condition of a deletion is the entity tag, which is equal for equal content, and which the tested MinIO ignores.

**Fix:** none found. Replacing the files without deleting them, or by empty objects, leaves a directory after a crash that looks like a complete export. Unique names would break its readers.

**Test:** `TestS3DelayedDeletionKeepsLaterObject`, marked as expected to fail.

**Cost:** the file is missing, not wrong, and another export restores it.
