# Restored coordinators went unnoticed once their log had grown back

**Who found it:** a model testing the coordinators, on real processes.

**How it showed:** the coordinators ran on a copy for 60 s with a new store. Then the stores started that knew later commits. No node exited, and a drained store was `live` again.

**Cause:** a store's position was a term and an index. The copy elects the same term number as the forgotten run, and appends other entries at the same indexes. A log that was truncated past the index matched any position.

**Fix:** each leader draws a random ID for its term, and adds it to its commands. The replicated state keeps the last index of each ID, which survives truncation, and a position names the last command. The leader exits if it does not know a reported ID, or if that ID's commands end earlier.

**Tests:** `TestCoordinatorsExitIfStoreKnowsForgottenCommit/log_that_has_grown_back`, which failed 3 of 3 times without the check, and `TestAppliedCommandsAreRecognizedByTermID`.

**Cost:** 10 bytes in each command, and about 15 in `STATE` for each term. There is no additional commit.

## Two later fixes

**A position that preceded the last 4,096 terms was accepted.** The state now keeps every term that had a command, which costs 15 MB for a million elections. Dropping the terms that all stores have passed was considered, but a restored group does not know the stores that joined in its forgotten run. `TestAppliedCommandsAreRecognizedByTermID` shows it.

**A leader that resumes with its memory keeps its term's ID,** alone or with its followers, and its log can grow past a store's position. A position now has the [checksum](bug-resumed-store-serves-stale-reads-and-forks-log.md) of its entry, which the leader compares with its own: in memory for the last 1,024 entries, and otherwise in the log. `TestResumedCoordinatorExitsIfItsLogHasGrownBack` shows it.

## What stays open

That leader still passes if it has truncated the entry by the time the store reaches it, which takes 4 MiB of log. The test's second case is marked as [restored-coordinator-forgets-last-commits](bug-restored-coordinator-forgets-last-commits.md). Any index may be reported, so the state would need a checksum for each entry ever applied. Refusing a position that cannot be checked would force a rebuild after every long outage of a store.
