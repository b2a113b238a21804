# Replicas with equal locks had different checksums

**Symptom.** From 6529d6f on, `verify --replicas` under load reported one differing replica in a shard, and about half of the simulated seeds failed. No row differed. No release had the bug.

**Cause.** The checksum covered encoded lock records. A leader kept the compressed rows of a large prewrite, and its followers the plain ones.

**Fix.** `View.ComputeChecksum` hashes decoded rows (028c6da).

**Test.** `TestReplicasAreEqualWhileACompressedLockIsHeld`. `test/simulation` also compares the replicas while locks are held. Without the fix, 8 of its first 20 seeds failed.
