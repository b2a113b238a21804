# A resumed store records a lag that never existed

**Who found it:** a model reproducing listed defects.

**How it showed:** after a pause of 20 s, `events` had a lag of 20 s, although failover took 2 s.

**Cause:** the resumed store reported watermarks of shards that it no longer led.

**Fix:** a watermark below the one that another store has reported for the shard is ignored.

**Test:** `TestWatermarkOfDeposedLeaderRecordsNoLag`.

**Cost:** none.
