# A late refusal reaches the client as a connection reset

**Who found it:** a model testing clients.

**How it showed:** a client that sent 23 MB before it read got `Connection reset by peer` in place of 429.

**Cause:** only some refusals discarded the rest of the body.

**Fix:** the handler discards it once, before every error response.

**Test:** `TestRefusalReachesClientThatSendsItsWholeBodyFirst`.

**Cost:** a refusal can wait up to 5 s for the rest of a body.
