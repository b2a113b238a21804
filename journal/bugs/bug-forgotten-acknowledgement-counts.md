# A forgotten acknowledgement still counts

**Found** by a model reading [the entry on late registrations](bug-late-rollback-detection-stops-store.md). A follower acknowledges an entry, and returns on an old disk before the leader has committed it. The entry commits with one copy.

**Verdict.** This is inherent. Take two runs in which the follower's disk is rolled back after its last message to the leader: just before the leader responds to the client, and just after. The leader and the registry have received the same messages in both. So a protocol that ever responds does so in both runs. A further round trip only moves the instant.

The result is the state that one old disk leaves at any time, which the fault model tolerates:

- The registry has the position before the client has a response, so no replica without the entry is elected.
- The follower gets the entry again from the leader.
- If the leader's disk is lost first, two of three disks have failed. The shard then refuses service, and names the lost writes.

**Tests.** `TestStoreOnOldDiskCatchesUpWithEntryThatIsRegisteredAfterItsStart` forces the order. `test/model/model_registry.pml` delays acknowledgements across rollbacks.
