# A lost computed checkpoint was accepted if it was over 8 s after the copy

**Who found it:** a model testing the fixes for rollbacks.

**How it showed:** all directories were rolled back by 20 s. A feed continued from a lost computed checkpoint, and its consumer had a count of 110 where the index had 10.

**Cause:** the first epoch after the restart began at the copy's timestamp limit, not at the clock, so the gap before it covered only the first 8 to 13 s of the lost history.

**Fix:** an oracle that may follow a rollback allocates nothing until the stores have raised its limit above the clock. If every voter is declared lost, no store can, and it does not wait. Starting a second marked epoch once the limit rises was rejected: the first would already overlap the lost history, and a failover between the two would lose the mark.

**Test:** `TestLostCheckpointBeyondTimestampLimitOfCopyIsRefused` in `internal/gateway`.

**Cost:** after a reboot of all coordinators that takes over about 8 s, the first timestamp waits for a majority of some shard's stores.
