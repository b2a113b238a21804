# Voters that all resume from VM snapshots confirm each other

**Who found it:** a model fixing [the stale reads of one resumed store](bug-resumed-store-serves-stale-reads-and-forks-log.md). It was shown in tests, and not on a hypervisor.

**How it showed:** the registry had a later commit of a shard, and its three former voters went on answering reads.

**Cause:** a commit or a read that all voters acknowledge involves no other node. Such a leader called the registry only for an urgent entry or while a voter was late, so it could serve without end.

**Fixed in part:** after a heartbeat, at most every 1.8 s, a store reads the registry for all shards that it leads. A leader that the registry contradicts steps down or exits, as for a read that needs the registry. No request waits for this call.

**Test:** `TestResumedFormerVotersStopServing`.

**Cost:** one call to the coordinators for each leading store in that interval, with no write.

## What that left open

`resumed-voters-confirm-each-other` (`TestResumedFormerVotersConfirmNoStaleRead`) remained until that check, while the resumed stores reach no coordinator, and if the registry has nothing after the snapshot.

The resumed voters hold the same bytes, and exchange the same messages, as they did when the snapshot was taken. They then had to answer without the coordinators. A lease would tell the two apart only by a clock, which the snapshot may restore too. So every commit would have to be registered, and every read would have to call the registry. No shard would then work without the coordinators' leader, and [each commit would wait for their disks](bug-commits2-slow-coordinator-disks-stop-commits.md). That is not paid for the rollback of a whole group, where the promise covers a minority.

## Fixed

That price is now paid: [every commit is registered](../decisions/register-every-commit.md), and every confirmation reads the registry. `TestResumedFormerVotersConfirmNoStaleRead` passes.
