# `export` deleted a file whose edit kept its length

**Who found it:** a model testing the last fixes.

**How it showed:** a date in the last line of 5,000 exported pages was changed. The next export exited with 0, and kept no copy.

**Cause:** the record of a file had only its length and the checksum of its first 64 KiB. The name of a `.replaced-…` copy had the same two values, so two such edits would have shared one copy.

**Fix:** both have the CRC-32 of the whole file, which staging computes. The check before the first deletion reads each earlier file. The check at the start compares only lengths.

**Test:** `TestExportKeepsEditOfEqualLength`.

**Cost:** one read of the earlier export, on S3 a download. An edit of `pages.jsonl` that keeps its length is refused only once the new files are staged; `--resume` keeps them.

**Rejected:** a modification time, which `cp -p` and `touch -r` preserve, and an entity tag, which is unknown when the record is written.
