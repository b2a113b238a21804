# A late conditional write undoes a confirmed deletion

**Who found it:** a model checking recorded histories, and one testing clients.

**How it showed:** a link dropped packets for 1.2 s. `SetIfNewer` succeeded through a tunnel, and a transaction then deleted the cell. After the link had healed, the cell existed again.

**Cause:** TCP retransmitted the first request. It named no time, so the store compared it with the deletion, and gave it a new commit timestamp. A retry after a lost response could do the same.

**Fix:** the request has the start timestamp of its call. The store compares the value with every version back to that timestamp, and writes only if the cell was absent or older throughout. Whatever answered the first request is among those versions, so a second one writes nothing. A request whose timestamp has been collected is refused, and a call that still ran allocated another, [which was a bug](bug-history2-set-if-newer-commits-twice-after-retention.md).

Refusing every cell that changed after the start timestamp was the other design. It costs a round trip whenever two writers overlap, and a retry could still commit twice.

**Test:** `TestLateConditionalWriteChangesNothing` and `TestConditionalWriteOutlastsTheRetention`.

**Cost:** one more seek for each version that was committed during the call.
