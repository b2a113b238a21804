# `verify --replicas` failed on a replica with three damaged files

**Who found it:** a model testing storage.

**How it showed:** the command failed with "store does not lead the shard", and named no damage.

**Cause:** the checksum job ended at the first damaged block, and started its repair. The client makes three attempts, each of which found one file.

**Fix:** the job waits for the repair, and hashes the same view again. It does so once for each file. If that file is still damaged, the job fails with an error that names it. Repeating without that limit would exhaust the file's eight repairs, which stops the store.

**Cost:** each damaged file adds at least a second and another pass over the replica, during which the job retains its view.

**Tests:** `TestReplicaComparisonWaitsForRepairOfEachDamagedFile` and `TestReplicaComparisonOfFileWithoutCopyDoesNotStopStore`. Both fail without the fix. The reproduction passes.
