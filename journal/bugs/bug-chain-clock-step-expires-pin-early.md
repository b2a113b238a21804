# A backward clock step ends a chain early

**Who found it:** a model testing the fixes of backups.

**How it showed:** after a step of 60 s, an increment failed 19 s after its base, with `--retain-changes 30s`.

**Cause:** the position and the limit of the pin came from differences of timestamps, which stand still after the step. The pin expires by elapsed time.

**Fix:** the limit is at least the lag that the coordinator reports, plus the retention. A manifest also names an earlier snapshot with the lag that the pin had then. Once the lag has grown by the retention, the pin advances to that snapshot; otherwise garbage would be held until the clock caught up.

**Test:** `TestIncrementRenewsPinAfterBackwardClockStep`, `TestPinAdvancesWhileTimestampsStandStill`. `TestChainRestoresItsLastSnapshot` now bounds the limit on both sides, since that includes the duration of the increment.

**Cost:** the optional field `pin_candidate`. While timestamps stand still, the stores hold up to twice the usual history.
