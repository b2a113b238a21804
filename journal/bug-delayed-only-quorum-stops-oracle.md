# The oracle stops while the coordinators' only quorum is delayed

**Open**, as `delayed-only-quorum-stops-oracle`.

**Who found it:** a model varying [the reproduction of a delayed leader](bug-second2-slow-leading-coordinator-fails-concurrent-ingest.md).

**How it showed:** with one of three coordinators killed, and a round trip of 1.2 or 1.4 s at the leader, the group lost its leader in two of three runs, and every ingest then got HTTP 503. At 0.8 s all ingests committed.

**Cause, from reading:** a Raft leader steps down if no quorum answers within the fixed election timeout of 1 s, and a new leader's first answers take longer. Also, a client extends the timeout of a timestamp only by the delay of its own link, not by that between the coordinators.

**Fix:** only the timeouts for a delayed link to the leader were extended. The election timeout would have to follow the measured delay, for which there was no time.

**Test:** `TestOracleServesWhileItsOnlyQuorumIsDelayed`, marked as expected to fail.
