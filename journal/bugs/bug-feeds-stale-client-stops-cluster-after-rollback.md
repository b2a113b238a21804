# One running client stopped a cluster that was rolled back past the start of a history

**Who found it:** a model testing the fixes of feeds. v0.4.0 has it too.

**How it showed:** the coordinators and stores rebooted on copies from before `recover-shards`, and the gateway and the worker restarted 10 s later. No shard served until the stores restarted again, although they reported ready.

**Cause:** a store adopted the history start of any sender, and passed it to all its clients. The coordinators never reported that history, so every router waited for its directory without end.

**Fix:**

- A store learns a history only from the coordinators. If a sender knows a later one, the store asks them, and refuses the request with `WRONG_STORE`, which every release retries. Recovery requests and those between replicas are served.
- A client ends with `ErrClusterReplaced` once the oracle has a lower history start or cluster version than the client knew before its request. Gateways and workers then open a new client, which drops the index ID, the suffix list and every other cache of that history. Stores and coordinators do not end, since their state is the evidence of a partial rollback.
- A client replaces the directory and the contradicted routes of an earlier timeline, whose versions can exceed those of the copy. It keeps the other routes for reads without the coordinators.

**Tests:** `TestClientOfLostHistoryDoesNotAffectOtherClients`, `TestClientOfLostHistoryEndsWithItsNextTimestamp` and `TestRunningClientDropsRoutesOfLostTimeline`.

**Cost:** a store that has restarted, or has yet to learn of a new history, refuses requests until one lookup has returned. Each client sends one lookup in each new timeline.

**Rejected:** accepting a history start only within the store's timeline would accept none, since each history begins a timeline. Waiting for the coordinators in the stream would delay the requests that their rebuild needs. A first version of the refusal had no routing hints, and failed `TestCopyThatReportsFirstTakesNoFormerShardForNew`.

**Other state, by reading the code:** the watermarks, the ranking caches, the progress polls and the cached timestamps already belong to a timeline. These cases still need the restart that the manual requires:

- The copy precedes the creation of the index, or the registration of an observer. A running worker registers once.
- The oracle's timestamps are below the lost history start. The client refuses them, since it cannot tell the copy from a replaced coordinator group.
- The client is of v0.4.0. The stores refuse it.

**Leads of a model testing this fix, from one run each:**

- With one store of v0.4.0, a stale client still stopped a rolled-back cluster: a new gateway reopened its client about 50 times with `ErrClusterReplaced`. Every router adopts a history from the responses of stores (`internal/network/routing/stream.go`). The restart that the manual requires excludes this trigger.
- `recover-shards` still waited after 107 s while all surviving stores were cut off from the coordinators. Whether this fix causes that is unknown.
