# A store that restarted often never truncated its log

**Found by** a model testing storage. With a retention of 48 MiB the log reached 415 MiB, and ingest was refused.

**Cause.** Truncation needs four checkpoints, which were only in memory.

**Fix.** A starting replica derives them from the positions of its entries in the stored log. A log that has already grown shrinks at the next start, without any write. In the same scenario the log reached 88 MiB.

**Test.** `TestLogIsTruncatedAcrossRestarts`.

**Cost.** Bytes that the log has relocated count as written, so slightly less than the retention may be kept after a start.
