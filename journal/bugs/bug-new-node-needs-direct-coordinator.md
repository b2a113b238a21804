# A new node needs a direct link to a coordinator

**Who found it:** it was the stated limit of [the fix for restarted stores](bug-raft-restarted-store-cannot-use-tunnel.md).

**How it shows:** a gateway, a worker or an empty store whose links to all coordinators are cut does not start, although a store could forward its connections.

**Cause:** the only addresses that such a process has are those of `--coordinators`. It learns the others from a coordinator, and has no directory that could remember them.

**Status:** open, as `new-node-needs-direct-coordinator`. No fix exists within that configuration: every message that the process can address is lost. It would need a second list of addresses from the operator. One reachable coordinator suffices, since it forwards to the others.

**Test:** `TestNewStoreReachesCoordinatorsThroughPeer`, marked as expected to fail. It also checks that the store joins once the link is repaired.
