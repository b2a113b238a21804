# A View after Wait lacked the observer's results

**Found by** a model testing transactions and observers.

**Symptom.** After `Wait` and a split, `View` read 457 to 732 ms below `Visible`, while another worker had slow links.

**Cause.** A new leader took its first stable timestamp from any stable round. That of a claim has a timestamp of any age, and the store's own round listed the leaders after it had allocated. Either could be below the previous leader's stable timestamp.

**Fix.** Only the store's own round gives a first stable timestamp, and it lists the leaders before it allocates. Claims do not suppress that round while a leader waits for it. A deposed leader can also be behind, so a client passes the greatest stable timestamp that it has seen as the minimum of each `View`. A current leader is never below that.

**Tests.** `TestNewLeaderTakesNoFirstStableTimestampThatPrecedesIt`, `TestViewIsNotBelowStableTimestampThatClientHasSeen`.

**Cost.** A new leader always waits for one allocation from the oracle.
