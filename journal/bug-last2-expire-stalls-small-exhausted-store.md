# Deletions take a small store below 24 MiB, and it then refuses all of them

**Who found it:** a model testing the last fixes.

**How it showed:** with 26 MiB free, an `expire` of 15,000 pages did not end in 120 s (5 of 5). It ended with 28 and with 32 MiB.

**Cause:** not traced. The log and the runs each grew by 1 to 1.5 MiB, and the admission of deletions bounds only the versions above the safe point.

**Fix:** none was built; the bug is **open**, and listed with [`sparse-garbage-stays-on-exhausted-disk`](bug-sparse-garbage-stays-on-exhausted-disk.md). Releasing the applied entries of the log once deletions are refused is untried.

**Test:** that bug's test shows its threshold only, and not the growth of the log.

**Cost:** none.
