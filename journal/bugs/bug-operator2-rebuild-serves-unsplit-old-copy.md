# After a rebuild, old copies served a shard that had since been split

**Found by** a model testing the operator's procedures. All voters of a shard were restored from before its split, and a fourth store had one half. The copies served the whole range with its old rows, or the rebuild never ended and `recover-shards` found nothing to do.

**Cause.** The registry answers for a replica's first row. No store had a newer descriptor for one half, so the copies were confirmed by their own.

**Fix.** [The survey](bug-rebuild-accepts-restored-store.md) looks for a descriptor that is replaced on some rows and is the newest on others, while a quorum of its voters has nothing newer. A store that applies a split has both halves, and neither half moves until a quorum has applied it. So that quorum has lost writes. Its stores exit with the remedy, and the survey ends only once each has accepted the loss. `recover-shards` then takes each range from its newest copy.

Refusing such a replica in `RegisterShards` was rejected without building it: in plain use the halves of a split are registered apart.

**Test.** `TestRebuildRefusesCopiesThatPrecedeSplit`, for either half, and one or three replicas.

**Cost.** None in other rebuilds.

**Limit.** If current stores have both halves, nothing old is served, and no store exits. A half whose other voters lack it may then elect no leader. The leader's log names its row, and the same remedy.
