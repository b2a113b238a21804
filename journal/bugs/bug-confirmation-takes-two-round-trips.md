# On a delayed quorum a timestamp was requested twice

**Who found it:** `TestConcurrentTimestampsPassDelayedLeaderWithoutSuccessor`, which failed now and then with 8.3 s at a round trip of 1.2 s. Its bound had been loosened for that.

**Cause:** the coordinators had one round of Raft's ReadIndex in flight at a time. If a store's read of the registry had started one, the oracle's confirmation waited for it, and took 2.2 to 2.4 s. A request that also waited for the preceding batch needed five round trips. Its attempt allows four and 0.5 s, so it was repeated.

**Fix:** a round that is in flight at a tick no longer holds back the next. A confirmation takes one round trip and at most 100 ms.

**Test:** the same one, with its original bound of four round trips for every request. With the [periodic read of the registry](bug-resumed-voters-confirm-each-other.md) and without this fix, 88 of 97 runs had such a request.

**Cost:** up to ten more rounds a second.
