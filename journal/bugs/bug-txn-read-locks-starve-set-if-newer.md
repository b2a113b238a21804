# SetIfNewer never wrote a cell that others kept read-locked

**Found by** a model testing transactions and observers.

**Symptom.** It wrote nothing for 15 s, while 40,000 later transactions took the read lock.

**Cause.** It needed an instant without a read lock, and nothing held new readers back.

**Fix.** While a conditional write waits in a store, younger read locks on its cells conflict.

**Tests.** `TestSetIfNewerWritesCellWithOverlappingReadLocks`.
