# A panic in a request's handler ends a store

**Who found it:** a model reading the code.

**How it showed:** only for malformed requests. No other is known, but a client would repeat it on each next leader of its rows.

**Cause:** only the code of [reducers](bug-reducer-panic-ends-store.md) was guarded.

**Fix:** partial. A panic during a read of the engine fails only its request, and the stack is logged. That covers the decoding of stored data for gets, scans, backups, backfills and the checks of writes. A panic elsewhere still ends the process: it may have left a mutex held or a lock table half-changed, and serving on could give wrong answers.

Three other ways were considered, and not built:

| Option | Obstacle |
|---|---|
| Recover every handler. | Small writes share their leader's lock table and one batch. A half-changed table can let two conflicting transactions commit. |
| Recover, and make the leader step down, which rebuilds that table. | A mutex that is still held blocks the step-down, so the store would hang instead of restarting. The dispatcher and the admission state belong to no leader. |
| Fail the request, and then exit, so that its client does not repeat it. | The write may already be proposed, so a final failure could be a wrong answer. |

A search with random requests found [three that panicked](bug-malformed-request-ends-store-at-every-start.md), which are now rejected.

**Test:** `TestPanicOfEngineReadFailsOnlyThatRead`. `TestPanicOfHandlerFailsOnlyItsRequest` is expected to fail.

**Cost:** none.
