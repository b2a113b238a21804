# A running gateway kept cluster version 8 after a rollback to version 7

**Who found it:** a model testing the fixes of feeds.

**How it showed:** the coordinators and stores rebooted on copies from before `upgrade finalize`. A gateway that kept running and one of v0.4.0 then divided `referring_domains` differently: of 40 events, 11 were in neither partition and 13 in both.

**Cause:** a router only raised its cluster version, also in a new timeline. The gateway therefore committed `ReferrerPartitionKey` in the cluster of version 7. The cached timestamp of that cell also survived the rollback.

**Fix:** the cluster version belongs to the router's timeline. A response raises only the version of the timeline that was current before its request, so a delayed one has no effect on the next. The cached timestamp is valid only in its timeline.

The cached block list had the same fault: if the clock of the new timeline was behind, no later read replaced it, and a worker could use it during an outage of the list's shard. It is now valid only in its timeline too. The caches of the ranking views already were.

**Tests:** `TestRunningGatewayReturnsToVersion7AfterRollback`, `TestClusterVersionFollowsTimeline` and `TestCachedBlockListFollowsRollbackWithEarlierClock`.

**Cost:** after all coordinators have rebooted, a running gateway or worker must read the metadata shard once before it can do without it again.

**Second fix:** the first fix kept the client open, so that applications would follow the new timeline. But a write that had selected the forms of version 8 before the rollback was then retried and committed at version 7, as `TestWriteOfVersion8DoesNotCommitAfterRollbackToVersion7` shows. A client now [ends with `ErrClusterReplaced`](bug-feeds-stale-client-stops-cluster-after-rollback.md) before it uses a timestamp of a lower cluster version or history start. `TestRunningGatewayReturnsToVersion7AfterRollback` therefore opens its client with `RunWithClient`, as a gateway does, and checks the same final state.

**Review of that test:** a model found that it no longer fails without the timeline check of `IsVersion8Snapshot`, since the new client has a new cache. The check still matters for a copy from between `upgrade finalize` and the commit of `ReferrerPartitionKey`. `TestCachedVersion8StartEndsWithRollbackToCopyAfterFinalize` fails without it.
