# The oracle allocates nothing while a commit takes over 1 s

**Who found it:** a model testing the contracts between nodes.

**How it showed:** with each `fdatasync` of all coordinators delayed by 1.1 s, every ingest got 503.

**Cause:** after committing a ceiling 1 s ahead, an allocation read the clock again, found it past that ceiling, and proposed another.

**Fix:** after a commit that took 500 ms, the oracle allocates below the ceiling that it has, and raises it in the background.

The first attempt widened the window to three times the last commit's duration. Allocations still waited in the test, because commits queue behind each other and so vary in duration. A wide window also puts a new leader ahead of the clock, and above the stores' timestamp limit.

**Test:** `TestOracleServesWhileAllCoordinatorDisksAreSlow`.

**Cost:** while commits are that slow, timestamps lag the clock by about two of them, which shows in `snapshot_age_ms`.
