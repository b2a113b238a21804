# An ingest gets 503 over a slow link to the coordinator

**Who found it:** a rerun of the script for [a slow gateway that dropped pages](bug-history-slow-gateway-skips-unblocked-page.md).

**How it showed:** with one coordinator and one store, a proxy began to delay the coordinator's responses to one gateway by 1.2 s. Every 0.9 s a page was unblocked and then ingested through that gateway. In 10 of 12 runs at 0aceeef an ingest got 503, "shard is unavailable: no answer within 10s". In the nine runs that recorded the response, the first failure was that of the fifth page. Those runs ended before they compared the pages; the other two skipped no page. A shortened script failed in 4 of 4 runs each at 909dc51, at 0aceeef, and at 0aceeef without the stall report for coordinators, which was the first guess.

**Cause:** not confirmed. The gateway logs that the coordinator answers neither directly nor through peers: a probe times out after 1 s. A call to a coordinator times out after 1.5 s, and neither timeout grows when it expires repeatedly.

**Fix:** none yet; the bug is **open**.

**Test:** `TestTimestampPassesDelayedCoordinatorLink`, which is expected to fail. It delays responses by 1.6 s, and a client gets no timestamp for a minute.

**Cost:** none.
