# A checkpoint never retried a revisit whose request came later

**Found** by a model that tested periodic ingest. A rotated wget file started with a revisit, and arrived before the file with its request. The revisit was skipped as `request_missing`, and no later `ingest --checkpoint` read it, so the page kept its older links.

**Cause.** A revisit gets that outcome only once its original is found, and the loader kept only unresolved and rejected revisits pending.

**Fix.** It keeps those with a missing request pending too. Checkpoints of released versions have an older reader version, so their entries are already ignored.

**Test.** `TestCheckpointRetriesRevisitWhoseRequestArrivesInLaterFile` in `internal/jobs/loader`.

**Cost.** Each run parses such a file again until the request arrives.
