# A damaged log stops the whole store

**Who found it:** a model reading [the journal](../decisions/build-once.md). It was a part of [another bug](bug-damaged-file-without-copy-stops-store.md).

**How it shows:** a store with one wrong byte in a synced log record exits at its start, although its peers have the entry. Nothing is lost.

**Cause:** all replicas share the log, and a damaged record does not tell which of them have lost entries or votes. The catalog is such a log too.

**Status:** open. No fix was tried. It would have to discard every replica of the store, without knowing the log positions against which to check the peers.

**Test:** `TestStoreStartsWithDamagedLogEntryThatItsPeersHave`, marked as expected to fail.
