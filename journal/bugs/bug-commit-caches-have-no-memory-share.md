# Commit caches and lock tables have no share of `--memory`

**Who found it:** a model reading [the journal](../decisions/memory-budget.md).

**How it showed:** they held about 70 MB in a saturated store of 512 MiB. Separately, a worker [grew to 1.7 of its 4 GiB](../measurements/growth.md) in an hour without levelling off.

**Cause:** each leader keeps two generations of up to `cacheGenerationSize` (200,000) cells, whatever the budget and the number of shards are. The worker's growth is unexplained.

**Status:** open. The constant was confirmed by reading. Neither measurement was repeated, and no fix was tried.

**Test:** none. Only heap measurements under sustained load have shown either.
