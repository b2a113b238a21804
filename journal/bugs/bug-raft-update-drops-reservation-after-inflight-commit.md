# An `Update` gave up its reservation after a commit that was in flight

**Found by** a model testing [the fix of reservations](bug-core-timed-out-updates-block-cell.md).

**Symptom.** A call with 64 contended cells needed up to 20 attempts, and one in five timed out.

**Cause.** A writer that had its lock before the reservation still committed during the next attempt. The call took that loss for a reservation that does not help, and released it.

**Fix.** It releases it only after two such losses in a row.

**Test.** `TestReservationOutlastsCommitThatWasInFlight`.

**Cost.** A call that cannot commit blocks its cells for two attempts in five, and not for one in four.
