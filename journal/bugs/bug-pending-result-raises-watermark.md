# A result that outlasted its claim raised the watermark too far

**Found by** a model reading the code of the notification queues, and reproduced in a unit test.

**Symptom.** A row had one processed change at timestamp 1, and 16 unprocessed ones up to 18. The watermark became 17, so `Wait` could return before those changes were processed. The newest notification stayed, so the row was still run later and no change was lost.

**Cause.** A leader lists the notifications that a result clears, and then replicates their deletion. If the claim expired meanwhile, the row could be coalesced, or spilled and reloaded. Both keep only the oldest and the newest notification. The pending deletion then removed the oldest, which had come to stand for the omitted ones.

**Fix.** The queues record each result until its deletion has ended, and neither coalesce nor spill its rows. A mark on the row was rejected: a spill that is already in flight can remove the row, and the mark with it.

**Test.** `TestPendingResultDoesNotRaiseWatermarkAboveOmittedChanges`, for coalescing and for spills.

**Cost.** One map entry for each result in flight.
