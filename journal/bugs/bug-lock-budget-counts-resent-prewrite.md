# The lock budget counted a prewrite each time that it was sent

**Found by** a model, as a lead, and reproduced in a unit test only.

**Symptom.** One prewrite of 40% of the limit, sent again a few times, made the store delay a younger transaction.

**Cause.** `admit` added the size of every request. A client sends a prewrite again after each wait for a lock, each refusal and each split.

**Fix.** The prewrites of a transaction have disjoint row ranges, so a request within a range that is already counted adds nothing.

**Test.** `TestLockBudgetCountsResentPrewriteOnce`.

**Cost.** Two row keys for each counted request.
