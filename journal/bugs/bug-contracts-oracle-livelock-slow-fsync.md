# The oracle allocates nothing while a commit takes over 1 s

**Who found it:** a model testing the contracts between nodes.

**How it showed:** with each `fdatasync` of all coordinators delayed by 1.1 s, every ingest got 503.

**Cause:** after committing a ceiling 1 s ahead, an allocation read the clock again, found it past that ceiling, and proposed another.

**Fix:** after a commit that took 500 ms, the oracle allocates below the ceiling that it has, and raises it in the background.

The first attempt widened the window to three times the last commit's duration. Allocations still waited in the test, because commits queue behind each other and so vary in duration. A wide window also puts a new leader ahead of the clock, and above the stores' timestamp limit.

The script then still failed in 3 of 9 runs, although timestamps took 2 ms. Every call that proposes, such as the registration of a shard's election, had 1.5 s, and each retry proposed again. A call now goes on, for up to 15 s, while its coordinator answers `Identify`. A paused one is still left after 1.5 s. With commits of 2 s, shards still elected nobody: a candidate timed out, or was overtaken, before its term was registered. It now waits up to 6 s for that, and meanwhile answers no pre-vote.

**Test:** `TestOracleServesWhileAllCoordinatorDisksAreSlow`, `TestShardElectsLeaderWhileAllCoordinatorDisksAreSlow`.

**Cost:** while commits are that slow, timestamps lag the clock by about two of them, which shows in `snapshot_age_ms`. A candidate that cannot reach the coordinators can delay the election of another by 6 s.
