# An `Update` that returned without writing kept its reservation

**Found by** a model testing the fixes of transactions.

**Symptom.** After an `Update` had lost four times and then returned an error, all writers of the cell stalled for 2 s.

**Cause.** Only a lock or the TTL ended a reservation.

**Fix.** `Update` releases its reservations when it returns. If its context has ended, they last for the TTL, like those of a dead client. An attempt that blocks renews them for at most a minute.

**Tests.** `TestReservationEndsWhenUpdateReturnsWithoutWriting`, `TestReservationOfBlockedUpdateEnds`.
