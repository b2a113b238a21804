# An `Observe` that returned nil after its timeout was never quarantined

**Who found it:** a model testing the core, by reading the code.

**How it showed:** in virtual time, an `Observe` ignored its context, took 61 s and returned nil. Its row ran again and again, and `Wait` neither returned nor named it in 10 minutes.

**Cause:** the commit failed on the run's expired context. Every timeout of a commit counted as `ErrUnavailable`, which does not count toward quarantine.

**Fix:** if the context had expired when `Observe` returned, a failed commit is a failure of the row, as it is if `Observe` returns the context's error. A late run of a weak observer without writes still succeeds. Rows that were stuck are quarantined after three more runs.

**Test:** `TestRowWhoseObserveReturnsNilAfterTimeoutIsQuarantined`.

**Cost:** a worker that is paused inside `Observe` for a minute can count one failure against a row. Three quarantine it, and it is still retried.

**Limit:** an `Observe` that never returns gets no result, since Go cannot end its goroutine.
