# A feed that was created during a power failure could not be read

**Found by** a model checking client histories.

**Symptom.** After a reboot of all coordinators, a repeated `feed create` succeeded, and `watch --feed` got 410.

**Cause.** The feed was stored before the checkpoint that keeps its token valid.

**Fix.** `create` and `ack` commit the checkpoint first; `create` pins the snapshot meanwhile. Both then check the stored token, and report a feed that an earlier release left in that state as expired, with the remedy.

**Tests.** `TestFeedIsStoredOnlyAfterItsCheckpoint`, `TestCreateFeedReportsStoredFeedThatCannotBeRead`.
