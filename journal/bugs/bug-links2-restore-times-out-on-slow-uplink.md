# `restore` fails on an uplink of 256 kbit/s

**Who found it:** a model testing the fixes of slow links.

**How it showed:** `restore` exited with 1 after 424 s, with 215 KiB of 15 MiB restored.

**Cause:** the gateway's timeout of a minute included the upload of a chunk, and eight uploads shared the link.

**Fix:** the timeout starts once the body has arrived. An upload that is silent still ends.

**Test:** `TestTimeoutOfRestoreChunkStartsAfterItsUpload`.

**Cost:** none.
