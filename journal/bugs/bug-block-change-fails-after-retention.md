# `block`, `unblock` and `expire` returned 410

**Found by** a model testing blocks, whose `unblock` got 410 twice during a store outage with a retention of 3 s.

**Symptom.** The command failed with `snapshot_too_old`, although it names no snapshot. A test shows it for all three commands by delaying one timestamp for longer than the retention.

**Cause.** Their internal reads and transactions passed `ErrSnapshotTooOld` on to the caller.

**Fix.** The failed phase is repeated at a new snapshot, until the request's timeout. A sweep continues at its stored cursor, and fences older lists again first. Repeating the whole command was rejected, since that could reverse an opposite command that has completed meanwhile.

**Test.** `TestBlockChangeAndExpiryOutlastTheRetention` delays each timestamp of each command in turn.

**Cost.** A repeated sweep waits for its 2 s again.
