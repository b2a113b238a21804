# A panic in a request's handler ends a store

**Who found it:** a model reading the code.

**How it showed:** it has not. No such request is known, but a client would repeat it on each next leader of its rows.

**Cause:** only the code of [reducers](bug-reducer-panic-ends-store.md) was guarded.

**Fix:** partial. A panic during a read of the engine fails only its request, and the stack is logged. That covers the decoding of stored data for gets, scans, backups, backfills and the checks of writes. A panic elsewhere still ends the process: it may have left a mutex held or a lock table half-changed, and serving on could give wrong answers.

**Test:** `TestPanicOfEngineReadFailsOnlyThatRead`. `TestPanicOfHandlerFailsOnlyItsRequest` is expected to fail.

**Cost:** none.
