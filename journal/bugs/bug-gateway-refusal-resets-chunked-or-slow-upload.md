# A refused upload is still reset if it is chunked or slow

**Who found it:** a model testing the gateway's fixes.

**How it showed:** 23 MB without `Content-Length`, or at 20 Mbit/s, got a connection reset in place of 429.

**Cause:** [the first fix](bug-clients-late-refusal-resets-connection.md) read the rest before it answered, and so only for 5 s and only with a known length.

**Fix:** the refusal is sent first. The body is then read while it keeps arriving, for up to a minute.

**Test:** `TestRefusalReachesClientThatSendsItsWholeBodyFirst`.

**Cost:** a refused request with a body closes its connection. An upload that continues for over a minute is still reset.

**Still open:** that is `long-refused-upload-is-reset`. In `TestGatewayReadsRefusedUploadThatLastsTwoMinutes` the connection is open after 30 s and closed after 120 s. No fix was tried: without a limit, a refused client could hold a connection for good.
