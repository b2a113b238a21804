# With TLS, no connection is established above a round trip of 1.67 s

**Who found it:** a model testing the fixes of slow links.

**How it showed:** a gateway that restarted behind a round trip of 1.8 s never became ready.

**Cause:** a server gave the whole handshake 5 s, and with TLS the client's preface arrives after three round trips.

**Fix:** the deadline is renewed once the client is authenticated.

**Test:** `TestHandshakeWithTLSPassesDelayedLink`.

**Cost:** none.
