# With TLS, a new connection on a link that loses large packets is never rerouted

**Who found it:** a model testing the operator's tools.

**How it showed:** a gateway or worker that restarted behind a link that dropped packets above 1,400 bytes never became ready.

**Cause:** the small greeting counted as an answer, and the large records of TLS then stalled. gRPC ended the attempt after 2 s, before the kernel reported the stall.

**Fix:** a handshake that receives nothing more after its greeting starts the search for a path that passes large packets.

**Test:** `TestLinkOnWhichHandshakesStallIsRerouted`.

**Cost:** none.
