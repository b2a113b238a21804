# A bulk load exits while a shard is unavailable

**Who found it:** a model testing clients.

**How it showed:** `ingest --priority bulk` exited 1 after `--retry-timeout`, although the manual says that it pauses without a limit.

**Cause:** only 429 was exempt from that timeout, and an unavailable shard gives 503.

**Fix:** with bulk priority, a gateway's `unavailable` is exempt too. A gateway that does not answer is still limited.

**Test:** `TestOnlyBulkIngestOutlastsAnUnavailableShard`.

**Cost:** none.
