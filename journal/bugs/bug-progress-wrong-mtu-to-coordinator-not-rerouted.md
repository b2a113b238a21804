# A link to a coordinator that loses large packets is not rerouted

**Who found it:** a model testing the rerouting of links with a wrong MTU.

**How it showed:** with packets above 1,400 bytes dropped between the gateway and the leading coordinator, `status` timed out, and `wait` and ingest stalled.

**Cause:** only a stream to a store reported a stall. One large response blocked the connection to the coordinator, which also carries the timestamps, while small probes passed.

**Fix:** a call to a coordinator that times out reports a stall too, so the link is probed with packets of the full size.

**Test:** `TestCoordinatorLinkThatLosesLargePacketsIsRerouted`.

**Cost:** one search for a path after such a timeout, unless one is running.
