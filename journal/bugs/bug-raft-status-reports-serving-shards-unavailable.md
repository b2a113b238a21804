# `status` reports serving shards as unavailable behind a slow link

**Who found it:** a model testing replication.

**How it showed:** with a round trip of 1 s to the coordinators, `status` showed 0 of 12 shards as available, while ingests and queries succeeded.

**Cause:** 487125cc made the probe confirm the leadership, and kept its timeout of 2 s. A confirmation waits for the call to the commit registry that is in flight and then for its own. Each takes two or three round trips.

**Fix:** after 250 ms without an answer, the client asks the leader for the duration of its last finished call to the registry (`registry_delay_ms`, which older releases omit). The timeout grows by three times that, or three times the duration of the coordinators' own answer, up to 15 s. A leader that has lost a fast link still counts as unavailable after 2 s.

With only the leader's measurement, the script's first `status` showed 8 of 12, since an idle leader's last call precedes the delay. The coordinators' answer alone would miss slow links of only the stores.

**Test:** `TestStatusReportsShardAsAvailableWhileCoordinatorsAreDelayed` failed without the fix, and its first probe failed with only the leader's measurement.

**Cost:** behind slow links, or with slow disks of the coordinators, `status` waits longer for an unavailable shard. If only the stores' links have become slow, a store that has not called the registry since gets no extension for its first probe.
