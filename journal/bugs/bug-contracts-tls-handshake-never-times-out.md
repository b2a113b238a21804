# A command waits without limit for the TLS handshake of a paused gateway

**Who found it:** a model checking library contracts.

**How it showed:** `watch --retry-timeout 5s` still ran after 255 s.

**Cause:** the transport's timeouts began only after the request had been sent.

**Fix:** the dial and the handshake have 20 s each. A write of the body, which had no bound either, has 60 s.

**Test:** `TestHandshakeAndBodyToSuspendedServerFail`.

**Cost:** none.
