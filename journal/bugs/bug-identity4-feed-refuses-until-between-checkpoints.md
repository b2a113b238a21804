# The change feed refused a computed `until`

**Who found it:** a model testing the oracle's epochs.

**How it showed:** without any fault, `since=C&until=C+(2000<<18)` got 410. The manual recommends such steps, and earlier releases answered them.

**Cause:** `until` was checked as an exact snapshot, and a computed timestamp is in no [epoch](bug-undetected-rollback-keeps-checkpoints.md).

**Fix:** `since` identifies the index, so any past `until` is accepted. It is the next `since`, so the coordinators record it if their epochs would refuse it. That list rolls back with the data, and another cluster does not have it. Rounding `until` was not built: the batch would not end where the request says, and a consumer that passes its own `until` on would be refused.

**Tests:** `TestFeedCatchesUpInComputedSteps`, `TestComputedCheckpointsEvictTheOldest`.

**Cost:** a commit of the coordinators for each such step, and up to 512 KiB of their state. A lost checkpoint as `until` cannot be told from a computed one. So the one batch that spans the copy of a rollback can be requested again, and then lacks the lost changes. That is part of `rollback-accepts-snapshot-near-copy`.

**Failed attempt:** checking each tagged `until` as a checkpoint. A step of whole milliseconds keeps the tag of `since`, so four tests of computed steps failed, among them `TestFeedCatchesUpInComputedSteps`. Two checkpoints of one term also differ by whole milliseconds. So the repeated batch and a computed step after a plain reboot are the same request to the same state, and only a new parameter could separate them. `watch` compares a repeated batch with the lines that it has delivered, and fails if they differ.
