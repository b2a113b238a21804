# `ingest` fails on an uplink of 1 Mbit/s or less

**Who found it:** a model testing clients and connectors.

**How it showed:** at 512 kbit/s, `ingest` exited with 1 after 370 s, with no page confirmed.

**Cause:** an attempt had 2 minutes including its upload. 16 requests shared the link, so all timed out together and started again.

**Fix:** the 2 minutes start when the request has been written. The transport still fails a write that is blocked for 60 s.

**Test:** `TestIngestTimeoutStartsAfterTheUpload`.

**Cost:** none.
