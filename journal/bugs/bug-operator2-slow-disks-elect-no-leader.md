# With slow disks on all members, an election does not end

**Who found it:** a model testing the operator's tools.

**How it showed:** with fsyncs of 1.2 s on all stores, or of 2.5 s on all coordinators, there was no leader 90 s after a kill.

**Cause:** a vote leaves only after the voter's fsync, which can queue behind another, while the election timeout stayed at 1 to 2 s. Answers to pre-votes wait for that fsync too, so two replicas got theirs at once and split the vote.

**Fix:** from the second term without a leader on, the timeout grows by 1 to 2 s, then 3 to 6 s, and then 7 to 14 s. The first attempt had no random part: the coordinators then served after 26 s, but three shards still had no leader after 90 s. With it the stores served after 42, 44 and 61 s in three runs on a busy machine.

**Test:** `TestElectionSucceedsWhileEachSyncOutlastsEveryElectionTimeout`.

**Cost:** after two failed elections in a row, the next one starts later.
