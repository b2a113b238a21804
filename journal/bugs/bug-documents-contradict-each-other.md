# The documents contradict each other

**Who found it:** a model listing the promises.

**How it showed:** the manual, OpenAPI and the Go documentation differed in 15 places: default timeouts, what the backlog counts, how long a pin lasts, rolling restarts, exactly once, the size of a scanned row, `index_id`, a gateway that is not ready, content types, the input schema, the states of a notification, replays, the timeout of `wait`, the shutdown of `up`, and the retention.

**Cause:** each fact was stated twice, and a change updated one of them.

**Fix:** the code now keeps the stronger promise in two cases: a strong observer runs once across merges, and an export's pin has no cap. The backlog of the HTTP API and that of the Go API are different counts, and each text is right. In the others the text that differed from the code was corrected.

A second reading against the code found two of the 15 only partly corrected. OpenAPI still said that a feed's `since` gets 410 once it is past the retention, and the manual lacked the row limit of `ScanRowPages`. It also found a limit that [a fix](bug-resumed-leader-keeps-truncated-entry.md) had ended.

**Test:** none can compare prose. `TestMergeOfShardsFromTwoRegistrationCallsRunsEachRowOnce` and `TestPinsDoNotDependOnTheClockOffset` hold the two changes of the code.

**Cost:** none.
