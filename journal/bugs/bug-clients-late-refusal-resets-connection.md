# A late refusal reaches the client as a connection reset

**Who found it:** a model testing clients.

**How it showed:** a client that sent 23 MB before it read got `Connection reset by peer` in place of 429.

**Cause:** only some refusals discarded the rest of the body.

**Fix:** the handler discards it once, for every error response. [A second fix](bug-gateway-refusal-resets-chunked-or-slow-upload.md) extended that to chunked and slow bodies.

**Test:** `TestRefusalReachesClientThatSendsItsWholeBodyFirst`.

**Cost:** see the second fix.
