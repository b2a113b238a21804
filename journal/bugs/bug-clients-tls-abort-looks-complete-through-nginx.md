# With TLS, a failed export looks complete through nginx

**Who found it:** a model testing clients.

**How it showed:** `curl` exited 0 with 98,974 of 1,000,000 rows.

**Cause:** an aborted HTTP/1.0 response relies on a TCP reset, but net/http first sent TLS's `close_notify`. And nginx takes any end of a TLS connection without an OpenSSL error, a reset too, for the orderly end of the body.

**Fix:** over TLS, a streamed response is chunked even for an HTTP/1.0 request. nginx decodes it, and notices a missing final chunk, also after a killed gateway.

The first attempt closed the socket without `close_notify`. Its Go test passed, but `strace` showed nginx reading `ECONNRESET` and then writing the final chunk.

**Test:** `TestAbortedHTTP10ResponseResetsConnection`, now also with TLS.

**Cost:** RFC 9112 forbids chunks in answer to HTTP/1.0. A client that speaks TLS 1.3 but cannot decode them sees their length lines in exports and feeds.

That cost is [`http10-response-over-tls-is-chunked`](bug-http10-response-over-tls-is-chunked.md).
