# A flipped bit in the checkpoint of an export omits rows

**Who found it:** a model testing the commands' guards.

**How it showed:** `export --resume` exited with 0, and published an empty file.

**Cause:** the checkpoint had no checksum, and a staged local file was recognized by its size.

**Fix:** the checkpoint has a checksum, and that of each staged local file. A mismatch repeats the export or the file.

**Test:** `TestDamagedOrEditedExportCheckpointIsIgnored`, `TestLocalStagedFileIsRecognizedByItsContent`.

**Cost:** `--resume` reads the staged files. An export that v0.4.0 began starts over.
