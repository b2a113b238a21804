# An `Update` of several contended cells starved

**Found by** a model testing the fixes of transactions.

**Symptom.** It lost all 140 attempts in 30 s.

**Cause.** It reserved one cell at a time, and each reservation ended before the next began.

**Fix.** From its fourth loss on, it reserves up to 64 cells on which it has lost, those with read locks too, before each attempt.

**Tests.** `TestSlowUpdateCommitsBesideFasterWriters`, with four cells.

**Cost.** Not isolated. In single runs on a loaded machine, 96 contended writers committed 557 to 845 times in 30 s while stores were killed, and 1,011 times on v0.4.0 without kills.
