# Concurrent ingest fails while the leading coordinator's links are delayed

**Open**, as `slow-leading-coordinator-fails-concurrent-ingest`.

**Who found it:** a model testing [the fix for one client](bug-links2-slow-leading-coordinator-stops-ingest.md).

**How it showed:** with a round trip of 1.0 to 1.4 s at the leading coordinator and four clients, ingests took 6 to 10 s, and many got HTTP 503, which named a healthy shard: 18 of 20 at 1.3 s. At 1.6 s another coordinator took over.

**Cause, from reading:** the delayed coordinator keeps the oracle. An ingest needs timestamps in sequence, at the gateway and at the store. Each takes two round trips, and first waits for the batch in flight. The gateway's 10 s for a shard do not grow with the delay.

**Fix:** none was attempted, for lack of time to test one. The leader should hand over when its round trips to all followers are slow, but must not move on and on among coordinators that are all far apart. A longer timeout at the gateway would end the refusals and leave the delay.

**Test:** `TestConcurrentWritesPassDelayedLeadingCoordinator`, marked as expected to fail. It gives the conditional writes of ingest the gateway's 10 s.
