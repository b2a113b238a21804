# A slow Raft connection was not replaced

**Who found it:** it was the stated limit of the fix for a gateway's slow connection.

**How it showed:** the open connections between three coordinators, or three stores, got a delay of 2 s, and new ones none. Writes still timed out 40 s later.

**Cause:** a connection was compared with a new one only after a call had timed out, and a Raft stream has no calls.

**Fix:** a sender runs the same check with its first batch after each 10 s. A trigger by the measured delay of appends was rejected, since it misses the connection of votes and heartbeats.

**Test:** `TestSlowRaftConnectionIsReplaced` failed without the fix, for coordinators and for stores.

**Cost:** one ping in 10 s on each Raft connection that is in use.
