# With a short log retention, a slow follower installs snapshots for as long as the load lasts

**Who found it:** a model testing storage, after [a stall in a load test](bug-damaged-file-without-copy-stops-store.md).

**How it showed:** with `--log-retention-bytes=2MiB`, 30 MB/s of writes and fsyncs of 30 ms, a restarted follower installed about 170 snapshots a minute and never became ready. It did not show with default flags, even on nearly full disks. v0.4.0 fails too.

**Cause:** the entries after a snapshot were gone before the first append, for two reasons:

- `getTruncationIndex` kept at most four times the retention for a follower, also during its snapshot.
- A follower restarts its replica to install a snapshot, and responds only once that has recovered. The leader took it for inactive meanwhile, and kept nothing for it.

**Fix:** from a snapshot until it has caught up, a follower gets four times the default retention, if the configured one is shorter. The free space bounds that as it bounds the default. The follower also counts as live for 5 s after an installation.

**Failed attempt:** the larger bound alone still gave five or six snapshots in at least 6 of 20 runs. A log of the leader's truncations showed the second cause.

**Cost:** with a short retention, the log can temporarily grow as large as with the default. A follower that is slower than the load still never catches up.

**Tests:** `TestFollowerWithSlowDiskCatchesUpWithShortLogRetention` counted 19 snapshots without the fix, and allows three. `TestLogIsTruncatedAfterFollowerStopsDuringCatchUp` shows that a stopped follower keeps no log.
