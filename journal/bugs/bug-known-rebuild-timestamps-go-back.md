# After a rebuild of the coordinators, timestamps went back

**Found by** a model testing the known limits. The former oracle's clock had been 10 minutes ahead while the stores were down. The rebuilt one started 590 s below its timestamps, and three reads at one snapshot counted 1, 2 and 3.

**Cause.** The floor was 10 s above what the stores remembered, and nothing kept the oracle within that. A store also forgot at a restart every timestamp that was in no commit.

**Fix.** Each store keeps a *timestamp limit* on disk, which heartbeats raise to 10 to 15 s ahead. The oracle allocates only up to a limit that a majority of some shard has reported, and a rebuild starts above the limits of a majority of every shard. Near the limit, timestamps stop following the clock and only count on, so stores that are down do not stop the oracle.

The generation, from which a rebuilt group numbers its shards, also relied on the clock: a second rebuild with a clock that was behind repeated shard IDs. It now exceeds the former one by 2^20.

**Tests.** `TestRebuiltOracleStartsAboveTimestampsOfClockThatWasAhead` and `TestSecondRebuildRepeatsNoShardIDWhileClockIsBehind`.

**Cost.** Every 5 s, each store replaces the small file `BARRIERS` and sends one more heartbeat, and the coordinators commit one entry. Timestamps follow a forward step of the clock only after a heartbeat. A rebuilt oracle starts up to 15 s ahead, not 10 s.
