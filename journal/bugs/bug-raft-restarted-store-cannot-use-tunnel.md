# A store that is cut from the coordinators cannot restart

**Who found it:** a model testing elections and cut links.

**How it showed:** a store that was live through a tunnel stayed at `the node is starting` after a restart.

**Cause:** its peers came from the first heartbeat's response, which needed a peer.

**Fix:** until that response, the peers are the stores in `BARRIERS`.

**Test:** `TestRestartedStoreReachesCoordinatorsThroughPeer`.

**Cost:** none.

**Limit:** a gateway, a worker or a new store has no stored addresses, and must reach one coordinator at its start.
