# Library contracts

What the code assumes of its libraries, read against their sources at the versions in `go.mod`. Paths in the last column are relative to each module.

## Defects

| Defect | Fix | Test that fails without it |
|---|---|---|
| **A group of five could lose a commit.** A restarted voter recovered from three of its four peers. The fourth could be a leader that held its forgotten acknowledgement, and that committed with one more follower. The other three then elected a leader without the entry. A forgotten vote allowed two leaders in the same way. | A voter needs all other voters, or the winner of the last election. Nothing changes for up to four voters. | `TestFiveVotersKeepCommitThatCountsForgottenAcknowledgement`, in 30 of 30 runs |
| One call that every coordinator refused, for its TLS settings or protocol version, ended a store's registrar or its stable rounds without a message. | Both repeat the call. A lasting refusal stops the store through its heartbeat, as before. | `TestStoreRepeatsCallThatCoordinatorRefused` |
| A request whose caller had timed out stayed queued and was sent, so retries to a slow store waited behind their own earlier attempts. | The sender drops it. The queue still grows while `Send` blocks. | `TestRequestIsNotSentAfterItsContextHasEnded` |

The first was missed because the unit test covered the quorums that were *complete* before the restart, and the model has three replicas. The price of the fix: with one of five coordinators down, a restarted one takes no part until that one returns or is declared lost.

It turned up through `TestRandomFaultsKeepOneHistory`, which runs one group on a virtual clock. Runs of five nodes hung, because a leader with a forgotten acknowledgement repeats its append after each rejection. That loop is harmless on a real clock, where a heartbeat ends the term, but it showed that the leader need not have been asked. After the fix 1,000 seeds passed (`-simulation-seeds 1000`, 38 CPU-minutes). The simulation has no membership change, split or merge. Failures in 60 seeds with one guard removed:

| Removed | Failures |
|---|---|
| The comparison with the registered term | 5 |
| The limits on a recovered replica's vote | 2 |
| The fsync of appends | 6 |
| The release of held vote requests | 5 |
| The round ID of probe replies, which `TestReplyToEarlierProbeConfirmsNothing` covers | 0 |

A rebuilt coordinator group has no terms. A candidate that was cut off through the whole rebuild can then register a term below the last one won, which makes an earlier winner look like the last. To lose a commit it takes that, a rolled-back disk, a cut-off follower and a silent leader, all before the shard's next election. It was found by reading and not reproduced. A rebuilt group now keeps no term for the shards that are older than it.

## raft v3.7.0

| Assumption | Settled by |
|---|---|
| Acknowledgements and votes, a node's own included, wait for the log write. Vote *requests* and heartbeat responses do not. | `raft.go`: `send`; `rawnode.go`: `newStorageAppendMsg` |
| A vote request may be held for the registry: that is a network delay. A transfer skips pre-vote, but also sends `MsgVote`. A sole voter sends none. | `raft.go`: `campaign`, `stepFollower` |
| `MustSync` is false for a change of the commit index alone. | `rawnode.go`: `MustSync` |
| Only entries that are in the local log are applied. | `rawnode.go`: `applyUnstableEntries` |
| The answer to an overwritten append marks nothing as stable. | `raft.go`: `Step`; `log_unstable.go`: `stableTo` |
| Entries that were handed to the log writer are not modified. A proposal is copied. | `log_unstable.go`: `truncateAndAppend`; `raft.go`: `appendEntry` |
| A leader drops a proposal only during a transfer or after its own removal. It replaces a second pending membership change by an empty entry, so entries and proposals stay in step. | `raft.go`: `stepLeader` |
| ReadIndex is repeated by each heartbeat, and forgotten with the term. The context on the wire is Raft's own counter. | `read_only.go`: `heartbeatCtx`; `raft.go`: `reset` |
| A sole voter answers ReadIndex before it has committed in its term. No caller asks before `BecomeLeader`. | `raft.go`: `stepLeader` |
| A heartbeat commits without comparing logs. `admitMessage` guards that, and `CommitLog` uses it. | `raft.go`: `handleHeartbeat` |
| A leader never lowers `Match` within a term. | `tracker/progress.go`: `MaybeDecrTo` |
| A dropped append, or an omitted empty one, is made up for after a later heartbeat response. | `raft.go`: `stepLeader` |
| Only the index of the placeholder snapshot is used. An error from `Storage.Snapshot` panics; truncation never passes the applied index. | `raft.go`: `maybeSendSnapshot` |
| `ForgetLeader` ends the refusal to vote, and `TickQuiesced` only lets it expire. | `raft.go`: `stepFollower`, `Step`; `rawnode.go`: `TickQuiesced` |
| No replica campaigns with a committed membership change unapplied. A learner votes if it is asked. | `raft.go`: `hup`, `Step` |

## gRPC v1.85.0

| Assumption | Settled by |
|---|---|
| `Send` encodes before it returns, so the message may be reused. | `stream.go`: `prepareMsg` |
| One goroutine may send while another receives, but two may not send. Each stream here has one sender. | `stream.go`: `ClientStream` |
| The transport overwrites the whole length of a pooled buffer, so the pool need not clear it. Small buffers are not returned to it. | `internal/transport/http_util.go`, `transport.go`; `mem/buffers.go`: `NewBuffer` |
| A stream that is not read does not block the others of its connection. | `internal/transport/http2_server.go`: `handleData` |
| A message above the static window is still received. | `internal/transport/flowcontrol.go`: `maybeAdjust` |
| A blocked `Send` returns when its stream ends. | `flowcontrol.go`: `writeQuota.get` |
| The keepalive timeout is also `TCP_USER_TIMEOUT`, so 3 s of unacknowledged data close a connection. | `http2_client.go`, `http2_server.go` |
| The connection is closed when the dial's context ends, which bounds the greeting. | `http2_client.go`: `NewHTTP2Client` |
| `Stop` waits for handshakes and, with `WaitForHandlers`, for handlers. `GracefulStop` would wait for the permanent streams, and is not used. | `server.go`: `stop` |
| With retries disabled, a call that the server never processed may still be repeated. | `dialoptions.go`: `WithDisableRetry` |

`UnmarshalVTUnsafe` gives fields whose *capacity* reaches over the rest of the message, so an `append` would overwrite their neighbors. The codec copies each message out of gRPC's buffers, and `newCell`, `GetSuccessor` and `cutField` clip what they pass on.

## Pebble v2.1.7 and MinLZ

| Assumption | Settled by |
|---|---|
| `SyncData` is `fdatasync`. `Create` and `Rename` sync no directory. | `vfs/default_linux.go`, `vfs/vfs.go` |
| `Lock` is an `fcntl` lock, which any `close` of that file in the process releases. Nothing else opens `LOCK`. | `vfs/file_lock_unix.go` |
| `TryEncode` needs a capacity of `MaxEncodedLen`, or else allocates, and returns nil for an incompressible block. `Decode` reuses a large enough buffer, and never aliases its input. | `encode.go`, `decode.go` |

`CrashClone` (`vfs/mem_fs.go`) tears files at 4 KiB, and keeps a random part of the unsynced blocks and new names. It differs from a disk in three ways:

- An unsynced removal never survives, and an unsynced rename leaves the old name. So no test sees a file that is deleted too early. By reading, each removal follows the sync that makes it safe: `catalog.commit`, `releaseSegments`.
- `SyncData` is `Sync`, and nothing tears within 4 KiB.
- It iterates over a map, so a seed does not fix its result.

Of Pebble the binary links `vfs` and two internal packages, 17 kB of symbols. Through `cockroachdb/errors` they bring gogo/protobuf (618 kB), other CockroachDB helpers (204 kB) and 6 kB of sentry-go, without its client. That is under 2% of the binary, and 1 ms at startup.

## The unexplained events

**The timeout of `TestMergeSurvivesLeaderChangeAtEachStep`.** The test can isolate a leader moments after the split. On two cores the third store's new replica had acknowledged nothing just before the merge in 4 of 720 runs. It cannot recover without that leader, which is the [documented limit](../../docs/concepts/guarantees.md#availability). The test now lets each replica lead first. The timeout itself was not reproduced.

**One timeout of `TestRecoveringReplicaLearnsThatSilentPeerWasRemoved`,** waiting for two recovery replies at a load average of 100. About 3,400 runs, 16 at a time on one core, did not repeat it, and reading found no history for it.

**The two stalls.** No lost wake-up, unanswered request or flow-control deadlock was found in the router, the store's streams, proposer and claims, or the worker's rounds. Neither event was reproduced here.

- One gateway for 30 s: [fan-out.md](fan-out.md#gateways-that-starve-each-other) has the likely cause, conflicts between gateways.
- A benchmark for five minutes: a candidate is `waitUntilSettled`, which runs twice, for up to 2 minutes each, on the kernel's overstated count of written bytes. It now logs when it reaches that limit.
