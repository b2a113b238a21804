# Growing one coordinator to two stopped the cluster

**Found** by a model testing replication. Both nodes waited without a message.

**Cause.** Half of the addresses identified the cluster only from four on, since a single directory may be that of any cluster.

**Fix.** One of two suffices if the other node responds, and has no other cluster. Each wait of the start reports its cause in `/readyz` and the log.

**Tests.** `TestCoordinatorGroupDoubles`, from one, two and three.
