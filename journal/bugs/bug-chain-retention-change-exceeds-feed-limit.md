# Changes of the retention use up the feeds

**Who found it:** a model testing the fixes of backups.

**How it showed:** the second change in a chain of 32 partitions failed after its copy, at the limit of 64 feeds.

**Cause:** each change started a feed for each partition.

**Fix:** an increment that cannot create its feed shares that of its base, with a warning, and the chain then advances it by the greater retention. Sharing always was rejected: a lower retention would never free the disk, and branches do not know each other.

**Test:** `TestRetentionChangeAtFeedLimitSharesPinOfBase`.

**Cost:** the optional field `pin_retention_ms`. On a shared feed, a branch from an earlier backup advances it by the old retention, so a longer one is not assured against such a branch.

A longer retention is [now refused](bug-shared-pin-ends-longer-retention.md) there.
