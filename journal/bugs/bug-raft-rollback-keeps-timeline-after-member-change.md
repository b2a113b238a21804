# A pending change of coordinators hid a rollback

**Found** by a model testing replication. All nodes rebooted on copies, with a coordinator to add, and the leader restarted before a store ran. The timeline continued, so `check-ingest` confirmed a lost page.

**Cause.** The announcement of the change proposed a timestamp ceiling of 1 as its command without effect. Each member took any ceiling for proof that the oracle runs, and cleared the mark of its reboot.

**Fix.** The announcement is an empty command. A ceiling of 1, which a leader of v0.4.0 still proposes during an upgrade, clears no mark.

**Tests.** `TestRebootOfAllNodesStartsTimelineDespitePendingMemberChange`, with three and six coordinators.
