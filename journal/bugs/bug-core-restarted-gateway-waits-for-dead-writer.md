# A restarted gateway waits for a dead writer

**Who found it:** a model testing the transactions.

**How it showed:** a worker died together with the only store of its primary row. After a restart of the gateway, a default query of a locked page in another shard got 504.

**Cause:** default queries could not read below the gateway's start. A lock with an unknown outcome and an older bound makes every such snapshot unreadable.

**Fix:** the start is now a preference. A read uses it unless a lock is in the way, and then takes the shard's stable timestamp. Only a leader that was confirmed after the start answers, and `wait` returns only snapshots at which every shard is stable, so no query is below one that an earlier run returned.

The manual promised both that default queries wait for no writer and that they are never below the start. With such a lock no answer has both. `block` and `expire` still raise a hard floor in the running gateway, since their effect must show.

**Test:** `TestDefaultQueryWaitsForNoLockThatIsOlderThanTheGateway`, `TestDeposedLeaderServesNoReadWithLaterPreferredTimestamp`.

**Cost:** a field in the protocol. While such a lock lasts, a query that meets it can miss a `block` or `expire` of the gateway's earlier run, as it can on any other gateway.
