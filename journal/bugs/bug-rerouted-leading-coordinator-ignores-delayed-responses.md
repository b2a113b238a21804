# A leading coordinator with rerouted links keeps a delayed oracle

**Who found it:** `TestDelayedCoordinatorHandsOverUnderLoad`, once [every coordinator knew the stores as peers](bug-raft-follower-coordinator-forwards-to-no-store.md).

**How it showed:** with a round trip of 1.2 s between the leader and its followers, each timestamp took 1.0 s, and the leader stayed.

**Cause:** the leader rerouted its own connections through a store, so its polls were fast. Raft's responses use the followers' connections, which stayed on the delayed path, because the leader's messages counted as answers.

**Fix:** each coordinator publishes the duration of its polls of each peer. A round trip to a peer counts as at least the mean of both directions' polls. A peer of v0.4.0 publishes none, and is measured as before.

**Test:** `TestDelayedCoordinatorHandsOverUnderLoad`, unchanged.

**Cost:** about 13 bytes for each coordinator in a poll's response.

**Wrong guess:** that the replacement of slow connections, in the same commit, was the cause.
