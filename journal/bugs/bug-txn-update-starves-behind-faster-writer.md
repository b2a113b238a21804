# The oldest Update never committed while faster ones wrote its cell

**Found by** a model testing transactions and observers.

**Symptom.** An `Update` that took 50 ms lost all of 500 attempts.

**Cause.** Its reservation refused only read locks, and any commit of the cell ended it.

**Fix.** From its fourth loss on, the reservation refuses younger writes too, and only a commit of that call or an older one ends it.

**Tests.** `TestSlowUpdateCommitsBesideFasterWriters`.

**Cost.** A call that dies or gives up with such a reservation delays younger writers of that cell by twice its last attempt plus 0.2 s, at most a minute. `SetIfNewer` [did not yield to it](bug-core-timed-out-updates-block-cell.md) at first.
