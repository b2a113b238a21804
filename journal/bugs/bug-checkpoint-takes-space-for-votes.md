# A checkpoint takes a full store's space for votes (open)

**Found by** a model testing [the space for votes](bug-disk-restarted-full-store-cannot-vote.md).

**Symptom.** Without a worker, 15,000 pages with URLs of 1,000 bytes waited for indexing. Another program filled the disk of one follower, which fell to 0 bytes under further ingest. After a kill of another store no shard had a leader, and default queries failed. With short URLs they were answered.

With default limits and a running worker, 2 of 13 fills with such URLs reached 0 bytes. 139623d9 had no outage in four runs, although it fell below 2 MiB twice, so a regression is neither shown nor excluded.

**Cause.** A flush compares only its run with the available space. `Catalog.Commit` then writes the shard's checkpoint, with all its locks and notifications, without a check. That takes the last 2 MiB, so the write of a vote waits for space.

**Fix to try.** In `Shard.storeFlush`, wait for the size of the run plus that of the checkpoint at the priority `Reclamation`, and withhold it from appends and other flushes until the commit. Wait outside the catalog's mutex, which removals need in order to free space. The risk is that only a checkpoint releases the Raft log, so a store that waits frees nothing; the headroom must grow with the checkpoints. No fix was attempted.

**Test.** `TestCheckpointLeavesSpaceForVotes`, marked as expected to fail. It stores a checkpoint of 12 MB with 8 MiB to spare.
