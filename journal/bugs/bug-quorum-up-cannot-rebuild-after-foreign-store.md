# `up --accept-data-loss` never served after a foreign store had called

**Found by** a model testing the fixes of the coordinators.

**Symptom.** The rebuild waited for `--rebuild-cluster-id`, which `up` does not have.

**Cause.** Stores remember each cluster that their coordinators have rejected, and a rebuild takes that for a sign of an accidental cluster.

**Fix.** `up` passes the cluster ID of its stores.

**Tests.** `TestClusterStartsOnCopyAfterForeignStoreHasCalled`.
