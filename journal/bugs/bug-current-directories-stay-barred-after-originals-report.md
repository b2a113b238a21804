# Current directories stay barred after their originals have reported

**Who found it:** a model testing the [refusal of original directories](bug-original-directory-returns-after-rebuild.md), which caused it.

**How it showed:** in a second rebuild, two of three stores started once on their discarded originals. With the current directories put back, both exited as stale in every later rebuild, and the error said to empty them. It showed in each run on real processes.

**Cause:** the rebuild fenced the node ID, which both directories share. The third store wrote the fences to `BARRIERS`, and each later rebuild inherited them.

**Partial fix:** a member whose discarded directory is refused at its first heartbeat is only marked as lost. The current directory clears that mark. Like any lost store, it is fenced once every row has a quorum without it.

**Failed attempt:** the first version also left an original without a fence if it had been admitted, since it had reported before any store that knew the cutoffs. It then still ran when the current stores started. They exited with a divergent log in 45 of 100 runs of `TestSecondRebuildRefusesOriginalDirectory`.

**Open:** in that order, the node ID is still fenced. A rebuild without the stores that have recorded the fence admits the current directories. A full fix needs fences of single directories.

**Tests:** `TestCurrentDirectoriesAreAdmittedAfterOriginalsWereRefused` fails without the fix. `TestCurrentDirectoriesAreAdmittedAfterOriginalsWereAdmitted` is marked as expected to fail, and checks the workaround.

**Ended in v0.6.0,** in which [every recovery creates a new cluster](../decisions/recovery-as-new-cluster.md). `test/replication/recovery` has this trigger.
