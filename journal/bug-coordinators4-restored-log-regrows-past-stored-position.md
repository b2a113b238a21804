# Restored coordinators went unnoticed once their log had grown back

**Who found it:** a model testing the coordinators, on real processes.

**How it showed:** the coordinators ran on a copy for 60 s with a new store. Then the stores started that knew later commits. No node exited, and a drained store was `live` again.

**Cause:** a store's position was a term and an index. The copy elects the same term number as the forgotten run, and appends other entries at the same indexes. A log that was truncated past the index matched any position.

**Fix:** each leader draws a random ID for its term, and adds it to its commands. The replicated state keeps the last index of each ID, which survives truncation, and a position names the last command. The leader exits if it does not know a reported ID, or if that ID's commands end earlier.

**Tests:** `TestCoordinatorsExitIfStoreKnowsForgottenCommit/log_that_has_grown_back`, which failed 3 of 3 times without the check, and `TestAppliedCommandsAreRecognizedByTermID`.

**Cost:** 10 bytes in each command, and about 15 in `STATE` for each of the last 4,096 terms. There is no additional commit.

## What stays open

Both cases belong to [restored-coordinator-forgets-last-commits](bug-restored-coordinator-forgets-last-commits.md). They follow from the code, and were not run.

- A leader that resumes with its memory, alone or with its followers, keeps its term's ID. Its log can still grow past a store's position before that store reaches it. Comparing with the last position that the leader sent to that store was considered. It would also force a rebuild after a resume that lost no commit.
- A position that precedes the last 4,096 terms is accepted.
