# Deleted large values stayed for an hour in a shard with small writes

**Found by** a model testing storage.

**Symptom.** 30 retention periods after the deletion of 100 large pages, 1 MiB of live data took 154 MiB.

**Cause.** A change was measured by its own keys and bytes, not by what it hides. Unless the shard was idle, a small one caused neither a checkpoint nor a new estimate for an hour.

**Fix.** Any change causes both once in each retention period, at intervals of 10 s to an hour. That covers small overwrites as well as deletions. The same run now ends with 1 MiB.

**Test.** `TestDeletedLargeValueIsCollectedBesideSmallWrites`.

**Cost.** With the default retention, a slowly written shard is flushed and sampled about five times as often. That is computed, not measured.
