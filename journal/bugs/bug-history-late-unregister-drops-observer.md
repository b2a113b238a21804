# A late request of `Unregister` removed the next registration

**Found by** a model testing cut links.

**Symptom.** TCP delivered a first attempt after a cut link had healed. The shard lost the next registration and its notifications, and `Wait` succeeded without a run.

**Cause.** The request had only the observer's name.

**Fix.** [Registrations now have timestamps, and reach every shard](bug-merge-runs-backfill-twice.md), which also has the costs. A removal ends only earlier registrations, and a late registration is ignored too.

**Tests.** `TestLateRegistrationRequestsHaveNoEffect`.
