# Elections of the coordinators stopped garbage collection

**Found by** a model testing replication.

**Symptom.** With a retention of 15 s and a new leader every 13 s, the safe point stayed 0, and 200 pages took 132 MiB.

**Cause.** The timestamp samples and the cleared fence belonged to one term, so a leader collected nothing until its term was one retention period old.

**Fix.** `CollectorState` replicates the samples, the fences and the time under a leader, which is measured with monotonic clocks. Reading the age from the timestamps was rejected: a step of the wall clock would shorten the retention. The same run now ends with 47 MiB.

**Test.** `TestSafePointAdvancesAlthoughEachTermIsShorterThanRetention`.

**Cost.** One entry in the coordinators' log every 5 s or less, and one more for each round. Pins are not replicated, so a leader still waits up to 10 s for their renewal before its first round.
