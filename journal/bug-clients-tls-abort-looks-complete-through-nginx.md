# With TLS, a failed export looks complete through nginx

**Who found it:** a model testing clients.

**How it showed:** `curl` exited 0 with 98,974 of 1,000,000 rows.

**Cause:** an aborted HTTP/1.0 response relies on a TCP reset, but net/http first sent TLS's `close_notify`, which nginx takes for the orderly end of the body.

**Fix:** an aborted handler closes the socket itself.

**Test:** `TestAbortedHTTP10ResponseResetsConnection`, now also with TLS.

**Cost:** none.
