# `export` deletes a file whose edit keeps its length

**Who found it:** a model testing the last fixes.

**How it shows:** a date in the last line of 5,000 exported pages was changed. The next export exited with 0, and kept no copy.

**Cause:** the record of a file has only its length and the checksum of its first 64 KiB.

**Open,** as `export-deletes-edit-of-equal-length`. No fix was attempted. The record could also have the modification time or the entity tag.

**Test:** `TestExportKeepsEditOfEqualLength`, which is marked as expected to fail.
