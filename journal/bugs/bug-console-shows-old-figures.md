# The console shows old figures as current

**Who found it:** a model trying the console in Chromium.

**How it showed:** paused stores and their shards kept their last Rows/s. A tab that returned from the background showed its old Healthy for 3.6 s. Previous was disabled in a reloaded link to page 3.

**Cause:** the last report was shown whatever its age, and Previous needed a cursor that only the earlier page had kept.

**Fix:** a store or shard that does not report shows no rate, and the badge says Connecting until the first answer. Previous finds a missing cursor by reading from the start of the list.

**Test:** `TestConsoleBadgeFollowsStoresObserversAndTheGateway`, `TestConsoleLoadingErrorAndHiddenStates` and `TestConsoleSearch`.

**Cost:** Previous in a reloaded link reads the earlier items once, 10,000 a request.
