# SetIfNewer reported its own committed value as superseded

**Found by** a model testing transactions.

**Symptom.** The response to version 2 was lost, and another client wrote version 3 before the retry. The call reported `SetSuperseded`, although others had read version 2.

**Cause.** The store stopped at the newest version that forbids the write, and never saw the identical one below it.

**Fix.** It examines every version since the call began, and reports the oldest identical one. The client then asks that version's outcome record who wrote it, as it did before.

**Tests.** `TestLostResponseOfReplacedValueIsReportedAsWritten`.

**Cost.** A request for a cell that has changed since its call began reads each of those versions.
