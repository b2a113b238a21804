# A takedown with a timeout never succeeded under a steady ranking lag

**Who found it:** a model testing the clients.

**How it showed:** with a ranking lag above the request's `timeout`, each repetition of `block`, `unblock` or the last step of `expire` got 504, long after all views showed the change.

**Cause:** each attempt waited for the ranking queue through a new timestamp.

**Fix:** a block change waits through the commit of the block's cell or, once that is gone, of the list's version. An expiry waits through the indexing of its deletions, and for its earlier steps through the first commit of the last one.

**Test:** `TestRepeatedTakedownWaitsForNoLaterRankingUpdate`.

**Limit:** without `run_id`, nothing records the earlier steps of an expiry, so its last one still waits through a new timestamp. A change of another block prolongs a repeated `unblock`.
