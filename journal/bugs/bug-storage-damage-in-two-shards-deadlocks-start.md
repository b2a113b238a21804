# Two stores with damage in different shards never start

**Who found it:** a model testing the [replacement of damaged replicas](bug-damaged-file-without-copy-stops-store.md).

**How it shows:** two stopped stores each have one damaged run file that no peer has, in different shards. Both exit every 11 s, so all their shards are unavailable, although each has two intact replicas. Nothing is deleted. v0.4.0 fails too.

**Cause:** a store deletes a damaged replica only after a quorum of other stores has described complete copies. At the start that check runs in `Engine.Open`, before the store starts or describes any replica. Each store needs the other.

**Status:** open. No fix was built. These were considered:

| Option | Obstacle |
|---|---|
| Accept one peer's copy. | The damaged log may be one of two copies of a commit. |
| Describe the intact replicas from the catalog during the check. | A checkpoint can be behind the other store's log, and a stopped replica does not catch up, so the deadlock would remain in those cases. |
| Start the intact replicas, keep the damaged ones stopped, and repeat the check in the background. | This is the complete fix, but it needs a new replica state. `finishReplay` deletes the logs of replicas that do not run, and snapshots, splits and merges look only at running ones. A mistake there loses data, and there was no time to test it. |

**Remedy:** treat both stores as lost, and run `recover-shards`. In one run on separate processes, all checked rows of both shards were then readable. It loses the commits that only those two stores had, so keep their directories. By the code, replacing only one store does not help: the other still lacks its quorum.

**Tests:** `TestStoresStartTogetherWithDamageInDifferentShards`, marked as expected to fail. `TestStoresStartTogetherWithDamageInOneShard` is its control.
