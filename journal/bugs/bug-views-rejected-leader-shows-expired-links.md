# A leader behind a rejecting firewall showed expired links

**Who found it:** a model testing the views and feeds.

**How it showed:** a partition answered the packets of a gateway and of a shard's leader with TCP resets. After `expire` had returned elsewhere, that gateway counted the expired link for up to 0.5 s, in 4 of 4 runs.

**Cause:** a leader chose the snapshot of a View for 1 s after a confirmation. Followers whose connection is refused elect a successor immediately.

**Fix:** the lease is removed. A quorum confirms the term after each first read of a View has arrived, so no clock is involved. Concurrent reads share a round of probes, and need no answer from a coordinator.

**Cost:** each default query takes one more round trip from a leader to its nearest follower, and may wait for the round in flight. The effect on throughput was not measured. A shard without a quorum serves no default query.

**Test:** `TestLeaderStartsNoViewImmediatelyAfterPartition`.

**Measured cost.** In three alternating runs of 6 s with 32 clients of `count`, on a shared machine, the number of queries did not fall. The stores' CPU time rose from 4.8–6.4 s to 16.1–17.2 s, and the coordinators' from 0.3 s to 3.4–3.7 s. By the code, each round also reads the registry, which no default query needs.
