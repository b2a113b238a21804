# An observer without Backfill ran for a commit before its registration

**Found by** a model testing the Go API.

**Symptom.** A program committed to two shards and exited. A second one then registered an observer, which ran for that commit.

**Cause.** The release of a lock notifies the observers that the shard has at that time, whatever the commit timestamp is.

**Fix.** Before a shard's first registration of an observer without a backfill, its leader waits for the locks in that table which can commit before the call. A filter by commit timestamp was not chosen: it changes how replicas apply an entry, and a mistake in it would lose notifications.

**Tests.** `TestObserverWithoutBackfillDoesNotRunForEarlierCommit`.

**Cost.** A first `Register` waits for those locks, up to the 2 s in which a dead client's expire, or until their primary's shard is available.
