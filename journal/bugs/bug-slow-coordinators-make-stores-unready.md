# `/readyz` named a stalled store while only the coordinators were slow

**Found by** a model testing [the readiness of a store that cannot commit](bug-store-is-ready-without-committing-quorum.md), whose fix caused it.

**Symptom.** With fsyncs of 1.2 s on all coordinators, 38% of the stores' `/readyz` responses were 503 with "its quorum needs a stalled store". No store had a fault, and every ingest succeeded.

**Cause.** The check measures the age of an uncommitted entry. A commit also waits for the commit registry, for the call in flight and then for its own. The message assumed a store.

**Fix.** The message states the measured fact, and names the disks of both the stores and the coordinators. The 503 stays: the manual lists a commit that is pending for 3 s as a condition, and it is the only report of this fault. Measuring against Raft's quorum index would hide it.

**Test.** `TestOverdueCommitNamesDisksOfCoordinators`, which fails without the fix.
