# A failing row that kept being written was never quarantined

**Found by** a model testing transactions and observers.

**Symptom.** After 190 failures no row was quarantined, and `Wait` blocked.

**Cause.** Each new notification reset the row's count of failures.

**Fix.** The resets that follow a failure are counted too, and three quarantine the row. The store reports the oldest change that no failed run has seen, and `Wait` does not fail while that is at or below its timestamp, so a correction gets its attempt.

**Tests.** `TestFailingRowThatKeepsBeingWrittenIsQuarantined`.

**Cost.** A program built against v0.4.0 can get a `BlockedError` for such a row in the moment between its correction and the next run.
