# Concurrent ingest fails while the leading coordinator's links are delayed

**Who found it:** a model testing [the fix for one client](bug-links2-slow-leading-coordinator-stops-ingest.md).

**How it showed:** with a round trip of 1.0 to 1.4 s at the leading coordinator and four clients, ingests took 6 to 10 s, and many got HTTP 503, which named a healthy shard: 18 of 20 at 1.3 s. At 1.6 s another coordinator took over.

**Cause:** the delayed coordinator kept the oracle, since its heartbeats arrived late but regularly. An ingest needs timestamps in sequence, at the gateway and at the store, and each takes at least two round trips.

**Fix:** each coordinator times its polls of its peers, and publishes the round trip in which it reaches a quorum. The leader hands over if its own is 0.5 s or more in four consecutive polls, and a ready peer's is at most half of that. It compares its fastest polls with the peer's slowest, so equally delayed links move no leader. The successor is told to campaign at once, because Raft aborts a transfer whose last append takes over a second to be acknowledged.

A leader without a faster peer stays. A timestamp then takes up to three round trips, so the timeouts of its attempts, of a store's allocation and of the gateway's write now grow with the measured delay. [A quorum that is delayed by a second or more](bug-delayed-only-quorum-stops-oracle.md) could still stop the oracle.

The takeover by followers that stores use was not built: each follower would decide at another time, and they must do so within 1.6 s.

**Tests:** `TestConcurrentWritesPassDelayedLeadingCoordinator` and `TestDelayedCoordinatorHandsOverUnderLoad`. `TestCoordinatorKeepsLeadingIfNoPeerIsFaster` shows that the leader otherwise stays. `TestConcurrentTimestampsPassDelayedLeaderWithoutSuccessor` and `TestWriteTimeoutIsExtendedForDelayedCoordinator` cover the timeouts. On real processes at 1.3 s, 629 of 629 ingests committed from 20 s after the fault on, most within 0.1 s.

**Cost:** one election. While the leader's link is delayed, an ingest for an unavailable shard gets its 503 after up to 20 s. The rule ignores where the stores are: if they are beside the leader and far from a majority of the coordinators, the oracle moves to that majority.
