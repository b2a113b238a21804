# A commit that spanned a rollback of all nodes was torn

**How it showed.** All nodes reboot on disks that were copied during a transaction of two rows, while its client keeps running and retries. Afterwards one row had the new value, and the other did not.

| The copy has | The client retries | Result |
|---|---|---|
| Only the primary lock | The commit of the primary | Only the primary row was written. |
| Both locks, but no decision | The commit of the secondary | Only the secondary row was written, since the primary lock expired. |

**Cause.** The client compared timelines once, at its commit timestamp. The stores then relied on what it had seen acknowledged. The loss of commits since the copy is beyond the fault model, but the stores know that a timeline has begun.

**Fix.** A leader executes the commit of a transaction that started in an earlier timeline as a rollback, which still reports a stored commit. It refuses the commit of that transaction's secondaries, and resolves them through the primary row, as for a dead client. Every lock in a copy has a start timestamp at or below the copy's ceiling, where the new timeline starts. After a power failure, a transaction that was about to commit now gets a conflict and is retried.

The first version of the fix still failed 2 of 200 runs: commits did not wait for the oracle, so a restarted store could serve one before it knew any timeline. They now wait for that first timestamp, and the test delays it.

**Test.** `TestCommitThatSpansRollbackIsAtomic`, whose first two schedules failed before the fix.

**Copies of different instants.** If the coordinators' copy is 2 s older than the store's, and the store has written no barriers in between, the store accepts it. The new timeline then starts below the locks in the store's copy, and both schedules were still torn. So a client's commit and resolve requests name their timeline, and a leader treats an ancestor of its own as earlier, whatever the timestamp. Both cases of `TestCommitIsAtomicIfCopyOfCoordinatorPrecedesThatOfStore` failed before that.

Starting each timeline above the timestamp limit would need no field, but would put the timestamps up to 15 s ahead of the clock after each power failure. It was not built. A timeline that began after the coordinators' copy is no ancestor, so only the timestamp is compared for its transactions.

**Open: `commit-torn-in-lost-timeline`.** That case tears both schedules: the coordinators reboot between their copy and the stores'. On real processes, 3 of 3 runs had a torn transaction, and 0 of 3 without that reboot. The test's two cases with `startsTimeline` are marked. A leader cannot tell an unknown ID from that of a later timeline. It could allocate a timestamp, and treat an ID that then still differs from its own as earlier. That is not built.
