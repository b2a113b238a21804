# An `Unregister` that had timed out removed the next registration

**Found by** a model testing [ordered registrations](bug-merge-runs-backfill-twice.md) on cut links.

**Symptom.** TCP delivered the removal after another client's `Register` had returned. The notifications were dropped, and `Wait` succeeded without a run.

**Cause.** A shard kept only the earliest timestamp of the calls of `Register`, and the removal was later than that.

**Fix.** A shard also keeps the latest, and ignores the request of a removal below it. A removal that some shard has applied still counts: the later call sees it there, and tells the others. The latest call also decides `ThrottlesWrites`, which a late request could revert.

**Test.** `TestOvertakenRemovalHasNoEffect`.

**Cost.** Each `Register`, and so each activation of a worker, writes one Raft entry in each shard.
