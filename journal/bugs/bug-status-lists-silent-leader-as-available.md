# `status` listed a shard as available whose leader reached no coordinator

**Who found it:** a model testing the health checks.

**How it showed:** for the 6 s until its leader was replaced, the shard committed nothing and was listed as available.

**Cause:** the probe needed neither a quorum nor the commit registry. `status` inferred the rest from the ages of heartbeats.

**Fix:** the probe sets `confirms_leadership`, so the leader answers only after a quorum and the registry have. That replaces the inference, which could also list a committing shard as unavailable. A store of v0.4.0 ignores the field.

**Tests:** `TestStatusReportsShardOfSilentLeaderAsUnavailableWhileAllStoresRun` failed without the fix. So did `TestStatusReportsShardOfSilentLeaderAsUnavailable`, which now checks from the first instant instead of once after 10 s, and drops the requests that would replace the leader. `TestStatusReportsShardAsAvailableWhileAllDisksAreSlow` checks that fsyncs of 1.2 s cause no false report.

**Cost:** each probe costs as much as the confirmation of a read. A shard whose confirmation takes over 2 s is listed as unavailable.
