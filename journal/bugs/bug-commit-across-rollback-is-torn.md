# A commit that spanned a rollback of all nodes was torn

**How it showed.** All nodes reboot on disks that were copied during a transaction of two rows, while its client keeps running and retries. Afterwards one row had the new value, and the other did not.

| The copy has | The client retries | Result |
|---|---|---|
| Only the primary lock | The commit of the primary | Only the primary row was written. |
| Both locks, but no decision | The commit of the secondary | Only the secondary row was written, since the primary lock expired. |

**Cause.** The client compared timelines once, at its commit timestamp. The stores then relied on what it had seen acknowledged. The loss of commits since the copy is beyond the fault model, but the stores know that a timeline has begun.

**Fix.** A leader executes the commit of a transaction that started in an earlier timeline as a rollback, which still reports a stored commit. It refuses the commit of that transaction's secondaries, and resolves them through the primary row, as for a dead client. Every lock in a copy has a start timestamp at or below the start of the new timeline. After a power failure, a transaction that was about to commit now gets a conflict and is retried.

The first version of the fix still failed 2 of 200 runs: commits did not wait for the oracle, so a restarted store could serve one before it knew any timeline. They now wait for that first timestamp, and the test delays it.

**Test.** `TestCommitThatSpansRollbackIsAtomic`, whose first two schedules failed before the fix.

**Copies of different instants.** If the coordinators' copy is 2 s older than the store's, and the store has written no barriers in between, the store accepts it. The new timeline began at the copy's ceiling, below the locks in the store's copy, and both schedules were still torn.

A second fix had commit and resolve requests name their timeline, and a leader treated an ancestor of its own as earlier. It missed a timeline that began after the coordinators' copy: on real processes, 3 of 3 runs with a reboot between the two copies had a torn transaction.

Now [each timeline starts above the stores' timestamp limits](bug-old-coordinator-copy-hides-commits.md), so the timestamp alone decides, and that field is gone. A timeline also has the stores write a new limit before its first timestamp, so they refuse a copy from before it. `TestCommitIsAtomicIfCopyOfCoordinatorPrecedesThatOfStore` has both outcomes.
