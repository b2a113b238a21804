# An ingest gets 503 over a slow link to the coordinator

**Who found it:** a rerun of the script for [a slow gateway that dropped pages](bug-history-slow-gateway-skips-unblocked-page.md).

**How it showed:** with one coordinator and one store, a proxy began to delay the coordinator's responses to one gateway by 1.2 s. Every 0.9 s a page was unblocked and then ingested through that gateway. In 10 of 12 runs at 0aceeef an ingest got 503, "shard is unavailable: no answer within 10s". In the nine runs that recorded the response, the first failure was that of the fifth page. Those runs ended before they compared the pages; the other two skipped no page. One run at 909dc51 passed.

**Cause:** unknown. That it is always the same page suggests a timer that starts with the delay, such as that of the link monitor.

**Fix:** none yet; the bug is **open**.

**Test:** none yet.

**Cost:** none.
