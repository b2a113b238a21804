# A leader repeated one append to a rolled-back follower without delay

**Found by** tests that looped at zero network latency after a rolled-back follower had restarted.

**Cause.** Raft never probes below an index that a follower has acknowledged. If the acknowledgement arrived after the rollback, the leader answered each rejection with the same append, until a heartbeat made the follower end the term.

**Fix.** The leader ends its term at the first such rejection, and campaigns again.

**Test.** `TestRejectionOfAcknowledgedIndexEndsTerm`.

**Cost.** One election, which the next heartbeat would have caused anyway.
