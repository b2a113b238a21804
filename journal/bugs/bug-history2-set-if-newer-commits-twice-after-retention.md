# A conditional write that outlasts the retention commits twice

**Who found it:** a model checking recorded histories.

**How it showed:** a client lost its network after its request had committed, for longer than the retention. Another client deleted the cell. The retry then wrote the value again.

**Cause:** [an earlier fix](bug-history-late-set-if-newer-undoes-delete.md) gave a refused call a new start timestamp. The store compared only back to that one, which followed the first commit and the deletion.

**Fix:** a call keeps its start timestamp. After 750 ms the client pins it, so an unavailable shard or a long upload does not outlast it. All slow calls of a client share one pin. If the timestamp is collected anyway, or a new history begins, the call fails with `ErrSnapshotTooOld`: an absent cell may never have been written, or written and deleted. The link index then writes the page in a transaction, since its tombstones keep a fetch time. Renewing the timestamp only for rows without an unanswered request was rejected: a store's redirect does not show that nothing was written.

**Test:** `TestConditionalWriteThatIsCutOffPastTheRetentionDoesNotCommitTwice`.

**Cost:** a slow call holds garbage back until 10 s after its end. A Go program can get `ErrSnapshotTooOld` from `SetIfNewer`.
