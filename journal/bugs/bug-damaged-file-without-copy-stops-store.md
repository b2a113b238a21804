# A damaged file that no peer has stops the whole store

**Who found it:** a model reading [the journal](../decisions/build-once.md).

**How it showed:** 5 of 143 repairs ended the store. A damaged log entry does too, as `TestCorruptLogStopsStoreAtStart` asserts.

**Cause:** a repair fetches the same file from a peer, and the peers may have compacted it away. Nothing discards only the affected replicas and requests snapshots.

**Status:** open. No fix was tried. The other replicas keep the data.

**Test:** `TestStoreStartsWithDamagedFileThatItsPeersHaveReplaced`.
