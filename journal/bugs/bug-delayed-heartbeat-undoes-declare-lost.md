# A delayed heartbeat undid `declare-lost`

**Found by** a model reading the code, and shown by a test that delivers a heartbeat late. The store was no longer `lost`, so replicas waited for it again, and its repair waited for `--dead-store-timeout`.

**Cause.** Any heartbeat counted as the store's return, whenever it had been sent.

**Fix.** A heartbeat of a lost store that has an older directory version is only answered with the directory. A store that runs then returns with its next one. The first heartbeat of a process has no version, and still counts at once.

**Test.** `TestDelayedHeartbeatDoesNotUndoDeclarationOfLoss`.

**Cost.** A store that was declared lost while it was cut off returns one heartbeat later.
