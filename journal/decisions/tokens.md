# Tokens with a timeline ID

## Problem

Snapshots and checkpoints were bare 64-bit timestamps. To recognize one of another cluster, or of commits that a rollback of all directories had lost, the oracle hid evidence in the low bits: a random range of counters for each term, and a 16-bit tag for each checkpoint. Every such check was right only by chance, and three rounds of fixes left these:

| Case | Chance of a wrong answer |
|---|---|
| `bare-snapshot-accepted-by-another-cluster` | 1 in 2,000, and certain on a busy oracle |
| A checkpoint of another cluster or of a lost term | 1 in 65,536 |
| A surviving gateway misses a new term | 1 in 65,535 |
| `rollback-accepts-snapshot-near-copy` | Certain within a second or two of the copy |
| `computed-checkpoint-accepted-outside-downtime` | Certain after a backward clock step |
| A timestamp before the last 4,096 epochs; a stored timestamp in the Go API | Not checked |

The checks also needed the coordinators (`lower-bound-needs-coordinators`), so every query with a snapshot or a cursor waited during their elections.

## Design

A token is a timestamp and a 128-bit timeline ID from `crypto/rand`. [The architecture](../../docs/internals/replication.md#timelines) has the rules. Counter ranges, tags, computed checkpoints, the client's cache, the timestamp floor and the first timestamp's wait for a higher limit are deleted. The epochs of version 6 stay in the state, for `convert-checkpoint` alone.

## Options

None of the rejected options was built; each fell to a counterexample.

**What a checkpoint proves.**

| Option | Result |
|---|---|
| Commit after the batch is read, and put the entry's position into the token | The `until` of the `begin` line, the `checkpoint` line and a replay would be three strings, and consumers compare them. An export sends its snapshot before it reads. |
| Commit after the batch is read, and keep the greatest timestamp | Wrong. A filtered feed commits T2 while a transaction that will commit at T1 < T2 is undecided in another shard. A copy taken then rolls that transaction back, and accepts the T1 of a full feed that saw it. |
| Keep the set of committed timestamps | Wrong for two filters with one `until`, and unbounded |
| **Wait until no shard has a lock that can commit at or below T, then commit T** | Chosen. One number for each timeline covers every reader, and a snapshot has one text. |

The wait is a scan of an empty interval of changes, sent to every shard. It waits for the locks that are there, and not for a round. An unrelated shard that is down must not stop a filtered feed, so the wait at first ended after 4 s without a checkpoint. With one of three unreplicated stores paused, a filtered batch then took 7.1 s, and its checkpoint got 410 after a power failure. Such a feed now commits [a checkpoint of only its rows](../bugs/bug-delayed-checkpoint-lost-at-power-failure.md).

An ingest must not wait for other shards, and needs less: its commits were acknowledged before its checkpoint was allocated. It has a second bound, and a bit in the token. `ingest` now requests one with every batch, since otherwise it could not tell a power failure, which it must survive, from a rollback of its earlier batches. That raised the median latency of a one-page request from 9.9, 9.2 and 8.7 ms to 16.7, 14.8 and 13.6 ms (three runs of 150 alternating pairs, on a local cluster of a heavily loaded machine). Its effect on throughput is not measured.

**How a gateway learns of a timeline.** A timestamp after each read made queries wait for elections. Stores now send their timeline ID. IDs have no order, so a mismatch only makes the next check allocate a timestamp. Blocking the stream for that would deadlock the coordinators, which ask stores before their first timestamp. Restarting the gateway's client at each timeline would drop every cache, but also fail the request that finishes a restore.

**The checksum.** A gateway cannot know that another gateway's timestamp has been allocated without asking the oracle. So the token has a CRC-64, which detects every change of the 64-bit timestamp, and an unmodified token counts as allocated.

## What no token can detect

Let every coordinator and store be saved with its memory in state S. The cluster continues to S1, returns a token for a commit, and is then resumed at S. Compare a run in which all nodes were merely paused at S for the same time. Every node has the same disk, memory and clock in both, and so behaves alike. A pause is a tolerated fault, after which earlier tokens must stay valid, so the timeline continues in both. The paused run may go on to return a token with the same timestamp, as the answer to `until_time` for instance, and must accept it. Hence the resumed run accepts the lost token.

The proof assumes that a token is a function of the nodes' state and its timestamp. The ways around it are a durable write with fresh entropy for every answer, which no query can afford, or a signal from outside, such as a VM generation ID, which Linux does not give to an unprivileged process as a value to read. A step of the clock is no such signal, since it is tolerated too. So this case is beyond the fault model: reboot restored machines before they reach the network.

Checkpoints alone could escape the proof, since each is a durable write: a random number in the entry and in the token would expose a lost one. [Two attempts failed](../bugs/bug-lost-checkpoint-accepted-after-all-nodes-resume.md). The coordinators would keep a number for every batch of every ingest, without a bound on its age, and one snapshot would have several texts.

A client that survives a rollback aborts a transaction whose commit timestamp is of a later timeline than its start. [The stores abort](../bugs/bug-commit-across-rollback-is-torn.md) one that already had its commit timestamp.

## Tests

`TestLostTokenIsRejectedAfterUndetectedRollback` sends lost tokens in every parameter, under five clock histories, to gateways that survived and to a new one. `TestRequestDoesNotContinueOnAnotherCluster`, `TestCheckpointsSurviveRebootsOfAllNodes`, `TestCheckpointAboveUndecidedTransactionDoesNotSurviveRollback`, `TestRollingRebootKeepsTimeline` and `TestQueryWithTokenNeedsNoCoordinator` cover the other rules.
