# A panic in a reducer ends a store

**Who found it:** a model reading the code.

**How it showed:** a reducer that panics on a row or an argument ended the process, and would do so on each next leader of those rows.

**Cause:** nothing recovered it.

**Fix:** a panic in a reducer's own code fails its request, and the stack is logged. A reducer only reads. A panic in the store's code, [outside its reads of the engine](bug-handler-panic-ends-store.md), still ends the process on purpose: it may have left a mutex held or a lock table half-changed, and a restart rebuilds both from the log.

**Test:** `TestPanicOfReducerFailsOnlyItsRequest`, `TestPanicOfStoreDuringReductionIsNotRecovered`.

**Cost:** none.
