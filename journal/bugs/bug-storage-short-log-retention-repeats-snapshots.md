# With a short log retention, a slow follower installs snapshots for as long as the load lasts

**Who found it:** a model testing storage, after [a stall in a load test](bug-damaged-file-without-copy-stops-store.md).

**How it shows:** with `--log-retention-bytes=2MiB`, 30 MB/s of writes and fsyncs of 30 ms, a restarted follower installed about 170 snapshots a minute and never became ready. It did not show with default flags, even on nearly full disks. v0.4.0 fails too.

**Cause:** `getTruncationIndex` keeps at most four times the retention for a follower, also during its snapshot. If an installation takes longer than the leader needs to write that much, the entries after the snapshot are gone before the first append.

**Status:** open. No fix was built. The leader could keep the entries after a snapshot until the follower has matched. But all groups share the log, so one stalled follower could then fill the leader's disk. That needs a second bound, from the free space, and tests on full disks.

**Remedy:** with the default retention, the same follower caught up after one snapshot for each of its 20 shards. In the test it also catches up once the load and the fsync delay end.

**Test:** `TestFollowerWithSlowDiskCatchesUpWithShortLogRetention`, marked as expected to fail. It counted 19 snapshots in each of 20 runs.
