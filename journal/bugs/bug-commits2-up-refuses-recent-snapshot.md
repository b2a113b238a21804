# `up` does not serve a snapshot after which only its stores wrote

**Who found it:** a model testing the fix for [`up` on a snapshot](bug-up-cannot-accept-lost-writes.md).

**How it showed:** a snapshot of an idle `up` was taken, `up` was stopped before the coordinators' next write, and the snapshot was put back without a reboot. Each store exited with "lacks writes that this node had synced", and `up` kept restarting it.

**Cause:** `up` recognized a rollback only by the exit of a coordinator. A store writes a checkpoint at shutdown, and a coordinator writes nothing then.

**Fix:** a store's evidence now says whether only its restart record shows the loss: the log is intact up to its tail mark, and the coordinators know no later incarnation or commit. If every store exits with that evidence, or any one with `--replicas 1`, `up` treats it as a rollback.

Not built:

- Accepting the loss whenever all stores exit would, with one store, also discard commits after damage to its log, without the operator's decision.
- A write by each coordinator at shutdown would miss coordinators that are killed.

**Test:** `TestClusterStartsOnSnapshotAfterWhichOnlyItsStoreWrote`.

**Cost:** with three replicas the coordinators know few commits. So `up` also starts a new history, with its warning, if only the directories of all stores were put back to copies from their last run.
