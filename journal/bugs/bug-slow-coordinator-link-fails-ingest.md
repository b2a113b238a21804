# An ingest gets 503 over a slow link to the coordinator

**Who found it:** a rerun of the script for [a slow gateway that dropped pages](bug-history-slow-gateway-skips-unblocked-page.md).

**How it showed:** with one coordinator and one store, a proxy began to delay the coordinator's responses to one gateway by 1.2 s. Every 0.9 s a page was unblocked and then ingested through that gateway. In 10 of 12 runs at 0aceeef an ingest got 503, "shard is unavailable: no answer within 10s". In the nine runs that recorded the response, the first failure was that of the fifth page. Those runs ended before they compared the pages; the other two skipped no page. A shortened script failed in 4 of 4 runs each at 909dc51, at 0aceeef, and at 0aceeef without the stall report for coordinators, which was the first guess.

**Cause:** every batch of timestamps began with five attempts of 0.5 s, and then had 1.5 s. So at a delay of 1.2 s each timestamp took seconds, and above 1.5 s none arrived. Other calls of a coordinator, the silence check of a store's stream and an attempt to connect had fixed timeouts too.

**Fix:** after a timeout, the link table probes that link until a probe is fast or fails, and these timeouts grow by twice the last probe's duration. A node that is down or paused answers no probe, so a failover takes as long as before. Doubling the timeout at each expiry was rejected for that reason. A store's timeout grows only if the link to the coordinators' leader is slow too: a store whose own link is slow loses its leaders, and its peers answer sooner.

**Test:** `TestTimestampPassesDelayedCoordinatorLink` and `TestClientWhoseLinksAreAllDelayedConnectsAndReads`; all six cases fail without the fix. The script passed 3 of 3 runs.

**Cost:** one probe at a time on a slow link. A connection whose node falls silent in the middle of the handshake is given up after 4 s instead of 2 s.
