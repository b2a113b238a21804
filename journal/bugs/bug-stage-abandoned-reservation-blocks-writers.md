# The reservation of a dead client blocked the writers of a cell

**Found by** a model testing the fixes of transactions.

**Symptom.** After a slow `Update` was killed in its fifth attempt, other writers got `ErrConflict` for 12 s.

**Cause.** The reservation lasted for two attempts, up to a minute, whether or not its client lived.

**Fix.** It lasts for the TTL of a lock, and the client renews it during the attempt.

**Tests.** `TestReservationOfAbandonedUpdateEndsLikeALock`.

**Cost.** After four losses, one request for each reserved cell and attempt, and another every 500 ms.
