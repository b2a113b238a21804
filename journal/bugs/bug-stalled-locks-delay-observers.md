# Stalled transactions of other programs delayed observers

**Found by** a model reading [the bound on stalled locks](bug-memory-budget-omits-old-locks.md), and reproduced in a unit test.

**Symptom.** Once stalled transactions held twice a store's lock limit, it admitted no younger prewrite of 16 KiB or more. That included the runs of the link observer, which would wait for up to their prewrite timeout of 30 s.

**Cause.** All transactions shared one bound, so a program whose transactions stall could use up all of it.

**Fix.** Stalled transactions delay the run of an observer only if that observer's own runs hold one limit. The drained observers of a prewrite identify it.

| Rejected option | Drawback |
|---|---|
| Exempt all runs | An observer's own stalled runs would have no bound. |
| Refuse instead of delaying | `ErrOverloaded` would also hit large transactions that are merely slow, and a worker does not halve a batch after it. |

**Test.** `TestStalledTransactionsOfOthersDelayNoObserver`.

**Cost.** Each observer whose runs stall can hold one more limit of locks.
