# The restart of a gateway ended long listings

**Found by** a model testing rolling restarts.

**Symptom.** The next page of a listing that was older than the retention got 410 on the other gateway. So did the feed after an export.

**Cause.** A pin lasted only while its gateway renewed it, and was released at shutdown.

**Fix.** The pin of a cursor or an export is a lease at the coordinators, whose TTL is its remaining time. It needs no step at shutdown, so it also survives a kill. `PinSnapshotWithTTL` shares that code, and now returns `ErrSnapshotTooOld`.

**Tests.** `TestCursorPinOutlivesItsGateway`.

**Cost.** A stopped gateway's pins hold garbage collection until they expire. The first version [lost a lease with the coordinators' leader](bug-record-rolling-restart-ends-cursor-pin.md).
