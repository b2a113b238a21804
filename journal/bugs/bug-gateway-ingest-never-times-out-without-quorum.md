# An ingest for a shard without quorum never times out on a limited link

**Who found it:** a model testing [the fix for slow links](bug-ingest-times-out-on-slow-link.md).

**How it showed:** with 100 Mbit/s from the gateway and two of three stores down, a request of 7 MB had no response after 90 s. The gateway saturated its link, even after the client had left.

**Cause:** each upload postponed the timeout of its batch. One upload is finite, but the remaining store refused each, and the number of retries had no limit.

**Fix:** only the first round of attempts of a conditional write reports progress: at most one upload for each member of the shard. Later rounds and retries of locked rows do not. Transactions did not either, which was [a bug](bug-prune-revised-pages-never-commit-on-slow-link.md). The request above gets 503 after 10 s.

**Test:** `TestIngestWithoutQuorumTimesOutOnSlowLink`.

**Cost:** on a slow link, a write that meets an election or a lock can get 503 and must be sent again. The 503 can take up to three uploads longer than 10 s.
