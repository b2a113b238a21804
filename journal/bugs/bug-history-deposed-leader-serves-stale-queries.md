# A deposed leader on a hung disk answers default queries at a frozen snapshot

**Who found it:** a model checking recorded histories.

**How it showed:** a store's flushes stalled until its memtables were full, and other stores took its shards over. A gateway kept sending it default queries, and got the snapshot of the stall for all 60 s that were observed.

**Cause:** the store learned that its leadership had ended through the apply queue, which waited for memory. A read at the stable timestamp needs no confirmation, so it succeeded, and the client kept its route.

**Fix:** the Raft event loop publishes the term whose leadership has ended, and a store gives no request to the leader of that term.

**Test:** `TestDeposedLeaderWithStalledApplyServesNoStableRead`.

**Cost:** one atomic load for each request.
