# Deletions of unknown URLs used up the headroom

**Who found it:** a model stressing full disks.

**How it showed:** on full disks, a crawler's deletions of URLs that were never stored were committed until `expire` and `block` got 429 too.

**Cause:** any batch of deletions could use the reserve. But a tombstone without an earlier version frees nothing, and is permanent.

**Fix:** a deletion is first written like any page. If the disks are full, it is repeated in a transaction that reads the page, and uses the reserve only if a version is stored.

**Test:** `TestFullDiskRejectsDeletionOfUnknownURL`.

**Cost:** on full disks each ingested deletion is its own transaction. A request with an unknown URL gets 429 there, although its other deletions commit. `WritePages` reads twice if it has only deletions, and one is of an unknown URL.
