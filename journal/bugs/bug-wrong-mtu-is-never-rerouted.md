# A link with a wrong MTU is never rerouted

**Who found it:** a model reading the documented limits.

**How it showed:** on a simulated link that loses packets above 1,500 bytes, every large request to one store, or response from it, stalled and was repeated on the same path.

**Cause:** any byte counted as an answer of the link, and a probe had 14 bytes.

**Fix:** a stream to a store that goes silent, or a connection that the kernel times out, starts a search whose probes carry 10 KiB in each direction. Such probes also decide when that tunnel ends. Other probes stay small, since they must pass a congested link within 1 s. It was tested on an in-memory network only.

**Test:** `TestLinkThatLosesLargePacketsIsRerouted`, `TestLinkWithWrongMTUIsReroutedUntilLargePacketsPass`.

**Cost:** a second kind of probe in the protocol.
