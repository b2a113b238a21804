# Workers restore their claims at a new leader

## Problem

A store kept its claims in a table. It restored them after a split or a merge, and sent them to the target of a planned transfer. A forced election or a crash lost them, and a restored claim could not be renewed, so it ended after 2 s. Overloaded runs of 4b84d383 claimed 18,739 and 46,969 rows again. With a leader timeout of 0.3 s under pauses, 114 of 337 transactions failed with conflicts.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Replicate claims through the log | Each claim would cost an entry with its row keys, and a new leader would still need the renewals. |
| Send each claim to the followers, outside the log | Two more messages for every claim, to serve a rare event |
| Every renewal lists its rows, and a new leader waits for one interval | Rows that nobody had claimed would wait 0.6 s after each transfer. A batch's keys are about 120 KB, twice a second, which a slow link cannot spare. |
| Renewals follow the rows, list them only on demand, and start at a leader's announcement (chosen) | A run under 500 ms still sends no renewal. Inherited rows wait 200 to 300 ms. |

## Decision

The worker is the only holder of a claim's rows that survives every change of leader, so it restores the claim. A new leader puts its inherited rows into a claim without an owner, which expires after 200 ms. Rows that are notified later do not wait. The table, the export and the import are gone.

A store also omits from a claim's response the rows whose leader has ended while their cells were read. The worker could not have restored that claim in time.

A restored claim only keeps rows from other workers. Its results count as those of a worker without a claim: the run may precede a recovery that has lost its commit, so it must not clear a notification below the fence, nor report partial progress.

## Tests

`TestRunningClaimSurvivesLeaderChange` has a second worker poll all stores through a split, a merge, a transfer, a move, a crash and a partition. Without the renewal at the announcement, the cases of the split, the merge, the transfer and the crash fail.

`TestNotifiedRowsAreOfferedAfterLeaderChange` kept renewing its claim, and expected the new leader to offer the rows anyway. It now abandons the claim.

## Limits

- A worker whose renewal takes over 200 ms keeps only the rows that no other has claimed by then.
- Each renewal is now one request for each shard of the claim, in the same message as before.
