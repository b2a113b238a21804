# A gateway kept the epoch of a lost term

**Who found it:** a model testing the oracle's epochs.

**How it showed:** a gateway outlived a rollback to a copy from before an election. It answered a lost snapshot with a count of 0 instead of 100.

**Cause:** the router kept the epoch with the greatest start, and accepts that epoch's timestamps without a call. The restored oracle began its epoch below the lost one.

**Fix:** the router keeps the epoch of its last response with timestamps, for which the oracle has confirmed its leadership.

**Test:** `TestGatewayForgetsEpochOfLostTerm`.

**Cost:** an atomic store for each batch of timestamps.
