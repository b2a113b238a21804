# A shard whose run list exceeds one message can never be moved

**Who found it:** a model testing replication.

**How it showed:** with keys of 15,000 bytes and `--split-bytes 16KiB`, `drain` never returned. About 200 transfers failed with "received message larger than max", logged only at level `debug`.

**Cause:** a transfer sent its whole list of runs, with up to three keys each, as one chunk. A file's index, with one key for each section, was one chunk too.

**Fix:** both are sent in parts of 1 MiB. From 32 consecutive failures on, the sender logs a warning each time that their number doubles.

**Test:** `TestRunListOfLongKeysIsSentInParts` and `TestOnlyRepeatedSnapshotFailuresAreWarnings`.

**Cost:** none.
