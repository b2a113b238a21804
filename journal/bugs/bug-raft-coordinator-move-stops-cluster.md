# Moving a coordinator stopped the cluster

**Found** by a model testing replication. A restarted member discarded its valid restart record, and waited for the stopped one.

**Cause.** The new, empty coordinator responded first, and counted as a witness that knew no run of the member.

**Fix.** The witnesses must also be a majority of the peers that are not empty. If none knows the recorded run or a later one, the node asks the rest for up to 2 s.

**Tests.** `TestCoordinatorMovesWhileRemainingMemberIsDistant`.
