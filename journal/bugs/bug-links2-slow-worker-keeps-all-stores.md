# A worker on a delayed link keeps its stores beside an idle one

**Who found it:** a model testing the fixes of slow links.

**How it showed:** with a round trip of 1.1 s at the active worker, `wait` took 9 s instead of 0.3 s.

**Cause:** since [timeouts follow the delay](bug-slow-coordinator-link-fails-ingest.md), its requests no longer failed, so it reported no store as unreachable.

**Fix:** it also reports the stores whose probes take a second or more, and so stands by if another worker can serve.

**Test:** `TestWorkerReportsDelayedStoreAsUnreachable`.

**Cost:** none.
