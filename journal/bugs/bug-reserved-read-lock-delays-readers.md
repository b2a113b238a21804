# The reservation of a read lock delayed other read locks

**Who found it:** a model testing transactions, by reading the code.

**How it showed:** after four conflicts, an `Update` reserves the cells on which it lost, also those that it only locks for reading. Younger read locks then waited for that attempt, although they could not abort it. No answer was wrong.

**Cause:** a reservation had no kind, so it excluded every younger lock.

**Fix:** from the fourth attempt on, the client records before the commit which cells it only locks for reading. Their reservations have `admits_read_locks`, and exclude only writes. A store of v0.4.0 ignores the field.

**Tests:** `TestReservationOfReadLockAdmitsOtherReadLocks` and `TestReservationExcludesTheLocksThatWouldAbortItsUpdate`.

**Cost:** one pass over the writes of each such attempt. If the next attempt writes a cell that the last only read, it can lose once to a read lock.
