# A refused upload is still reset if it is chunked or slow

**Who found it:** a model testing the gateway's fixes.

**How it showed:** 23 MB without `Content-Length`, or at 20 Mbit/s, got a connection reset in place of 429.

**Cause:** [the first fix](bug-clients-late-refusal-resets-connection.md) read the rest before it answered, and so only for 5 s and only with a known length.

**Fix:** the refusal is sent first. The body is then read while it keeps arriving, for up to a minute.

**Test:** `TestRefusalReachesClientThatSendsItsWholeBodyFirst`.

**Cost:** a refused request with a body closes its connection. An upload that continues for over a minute is still reset.

**Later fix:** a body with `Content-Length` is read to its end, however long that takes. A client with a token can hold a connection anyway, and one without is replaced at the connection limit. `TestGatewayReadsRefusedUploadThatLastsTwoMinutes` shows it.

**Still open:** `long-refused-upload-is-reset`, for a chunked body, in the last case of that test. Such a body may never end, and its client may not read while it sends. The reset is then the only sign that its records are discarded, so reading on would lose them silently.
