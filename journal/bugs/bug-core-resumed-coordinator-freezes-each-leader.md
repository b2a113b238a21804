# After one pause of the coordinators' leader, each next leader froze

**Found by** a model checking clients' records under pauses. v0.4.0 has it too.

**Symptom.** After a pause of 7 s, the new leader's event loop stopped for seconds, at up to nine times its `--memory`. It was deposed, and the same happened to its successor, in one run for over 90 s.

**Cause.** The paused node had the heartbeats of thousands of confirmation rounds in its connection, and responded to all at once. Raft answers each response of a follower in `StateProbe` with all its missing entries, and the leader encoded those thousands of appends in one `Ready`. Meanwhile it collected its successor's heartbeats.

**Fix.** Raft gets one heartbeat response of such a follower in each tick, and those that may confirm a round in flight. The others are dropped, which the protocol treats as lost messages.

**Test.** `TestQueuedHeartbeatResponsesCauseOneAppendInEachTick`.

**Cost.** A lost probing append is repeated after a tick, and not after the next round.
