# An HTTP/1.0 client gets chunk lengths as data

**Who found it:** a model reading [the fix for truncation through nginx](bug-clients-tls-abort-looks-complete-through-nginx.md).

**How it showed:** over TLS, an export or feed was chunked for every HTTP/1.0 request, which RFC 9112 forbids.

**Cause:** nginx uses HTTP/1.0 upstream by default, and over TLS it detects a killed gateway only by a missing final chunk.

**Fix:** chunks go only to a request with `Connection: close`, which nginx sends by default and HTTP/1.0 does not need. Any other HTTP/1.0 request for a stream over TLS gets 400, which names the remedy. The commands use frames, and are not affected.

**Test:** `TestStreamIsRefusedForHTTP10OverTLS`.

**Cost:** `curl --http1.0`, and an nginx that clears `Connection` without `proxy_http_version 1.1`, can no longer stream over TLS.

**What remains is [a limit](../../docs/reference/limits.md#undetectable-cases):** a client that sends that header and cannot decode chunks, in `TestHTTP10ResponseOverTLSBeginsWithChunkLength`. Its request has the bytes of nginx's, so both get one response. Each alternative is worse; none was built:

| Response | Result |
|---|---|
| No chunks, and an invalid TLS record at a failure | A killed gateway sends no record, and nginx completes the truncated body. |
| A refusal | Exports and feeds of the Python client and `curl` fail through a default nginx, which the manual of each release supports. |
| `Content-Length` | The whole export must be stored before its first byte, within the proxy's timeout. A feed has no length. |
| A refusal with `X-Accel-Redirect`, which only nginx follows | Under a `location` that removes a prefix, nginx sends the request and its token to another upstream. |

**No fix exists for both clients.** After a killed gateway, nginx detects truncation only by a length or by chunks. A feed has no length, so nginx needs chunks. A chunked body begins with a hexadecimal number, which no line of JSON objects and no Parquet file does, so no body is right both with and without decoding. The same fact keeps the failure visible: such a client's first line is not a record.
