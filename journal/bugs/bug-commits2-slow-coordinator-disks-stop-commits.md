# With a store down or fewer than three replicas, slow disks of the coordinators delay every commit

**Who found it:** a model testing the [commit registry](../decisions/commit-registry.md), which introduced it.

**How it showed:** with one of three stores stopped and 1.2 s for each fsync of all coordinators, an ingest took 5.5 s or got HTTP 503, and `wait` timed out after 15 s. 755fa62 took 0.1 s and 0.4 s. A delay of 0.4 s on the leading coordinator alone raised `wait` to 12 to 19 s.

**Cause:** a commit that some voter lacks waits for a write of the coordinators, and for the write ahead of it. Indexing a page takes several commits in sequence.

**Fixed in part:** a single slow coordinator now [hands over](bug-commits2-slow-leading-coordinator-keeps-oracle.md).

**Open** as `slow-coordinator-disks-delay-commits`, if a majority of the coordinators' disks is slow. No fix keeps the safety of the registry. Let C be down, and A and B acknowledge an entry while the coordinators' disks complete no write. In one execution the commit returns, B goes back to a copy from before the entry, A stops, and the coordinators lose power. In another the entry was never sent, and the same nodes stop. B, C and the coordinators then hold the same bytes in both. They must elect a leader in the second, which is a plain fault, and so lose the commit in the first. A commit must therefore wait for one durable write outside A and B, and with three stores only the coordinators can take it.

The options that remain:

- Committing before the registration is durable brings back the [loss of commits](bug-snapshot-with-memory-loses-commits.md) that the registry prevents.
- Several calls in flight for each store would save only the wait for the preceding call. Each commit would still take an fsync.

**Test:** `TestCommitDoesNotWaitForSlowCoordinatorDisks`, marked as expected to fail. With fsyncs of 1.2 s, a transaction on one replica takes 4.8 s of virtual time.
