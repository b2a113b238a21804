# `events` has no record of an initial load

**Who found it:** a model testing the product's guards.

**How it showed:** `events --kind initial-load` was empty after a load.

**Cause:** all three routes were exempt, as polls or as later steps.

**Fix:** the requests with which partition 1 begins and completes the load are recorded.

**Test:** `TestInitialLoadRecordsItsStartAndItsEnd`.

**Cost:** none.
