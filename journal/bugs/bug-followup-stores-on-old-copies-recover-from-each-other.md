# Three stores on old copies recovered from each other, in the same history

**Found by** a model testing the fixes of recovery. Each store logged its lost writes and became ready. 0 of 10 pages were left, under the same `index_id`.

**Cause.** A reply to a recovery query did not say that its sender had lost writes too.

**Fix.** It does now, and a replica with lost writes fails unless some other voter has replied without that mark. Counting marked voters as lost was rejected: two old copies could then not recover from a current third. If that third had been lagging, commits are still lost, with two of three disks rolled back.

**Test.** `TestStoresThatAllLostWritesServeOnlyInNewHistory`.

**Cost.** One field in the reply.
