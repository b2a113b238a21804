# `up` does not serve a snapshot after which only its stores wrote

**Who found it:** a model testing the fix for [`up` on a snapshot](bug-up-cannot-accept-lost-writes.md).

**How it showed:** a snapshot of an idle `up` was taken, `up` was stopped before the coordinators' next write, and the snapshot was put back without a reboot. Each store exited with "lacks writes that this node had synced", and `up` kept restarting it.

**Cause:** `up` recognizes a rollback only by the exit of a coordinator. A store writes a checkpoint at shutdown, and a coordinator writes nothing then.

**Open** as `up-refuses-recent-snapshot`. The store's message names the remedy. Neither option was built:

- Accepting the loss whenever all stores exit would, with one store, also discard commits after damage to its log, without the operator's decision.
- A write by each coordinator at shutdown would miss coordinators that are killed, and would make more copies of coordinators need a rebuild in every cluster.

**Test:** `TestClusterStartsOnSnapshotAfterWhichOnlyItsStoreWrote`, marked as expected to fail.
