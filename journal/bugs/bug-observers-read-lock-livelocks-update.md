# `Update` conflicted with its own reservation

**Found by** a model testing [the fix for starved writers](bug-read-locks-starve-writer.md), which caused it. No release has it.

**Symptom.** Concurrent calls of `Update` that had a read lock on the cell that they wrote made 3 commits in 7,008 attempts.

**Cause.** A reservation refused every read lock on its cell, also that of its writer. That conflict renewed the reservation.

**Fix.** A reservation has the start timestamp of its writer's first attempt, and so has each prewrite. Only a younger transaction yields, and a younger writer cannot extend the reservation. So none delays the oldest transaction. Exempting only the cells that a transaction writes was not enough by the code: two writers could each yield to the reservation of the other.

**Tests.** `TestUpdateDoesNotYieldToItsOwnReservation`, `TestReadLockYieldsOnlyToReservationOfOlderWriter`.

**Cost.** One more field in the prewrite of a retry.
