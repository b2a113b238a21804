# A branch ends a longer retention on a shared feed

**Who found it:** a model fixing [changes of the retention](bug-chain-retention-change-exceeds-feed-limit.md).

**How it showed:** by reading. At the limit of 64 feeds, an increment with a longer `--retain-changes` exited with 0 and shared the feed of its base. A branch from an earlier backup would advance that feed by the old retention.

**Cause:** the longer retention was only in manifests that such a branch never reads.

**Fix:** an increment shares a feed only if that has at least its retention. Otherwise it fails, and names the greatest retention that fits. `--resume` keeps its files.

**Test:** `TestRetentionChangeAtFeedLimitSharesPinOfBase`, which formerly expected the longer retention to be accepted.

**Cost:** at the limit, a longer retention needs the deletion of a feed, as a new chain does.
