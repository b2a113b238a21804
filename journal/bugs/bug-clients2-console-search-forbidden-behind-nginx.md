# Every console search gets 403 behind a plain HTTP proxy

**Who found it:** a model testing clients and connectors.

**How it showed:** behind the documented nginx, under a host name, each search failed as a cross-origin request.

**Cause:** a browser sends `Sec-Fetch-Site` only to HTTPS and loopback addresses. The check then compared `Origin` with `Host`, which the proxy rewrites. Only a POST has `Origin`, and a search begins with one.

**Fix:** without `Sec-Fetch-Site`, a POST that only reads is accepted if it has a header that needs a preflight. Accepting every request with such a header was rejected: through a proxy that rewrites `Host`, DNS rebinding could then write.

**Test:** `TestConsoleSearchesLongURLBehindPlainProxy` and `TestOnlyReadsThatNeedPreflightMayHaveAnotherOrigin`.

**Cost:** none.
