# Even coordinator groups

**Problem.** A coordinator that resumes from a VM snapshot has forgotten votes and acknowledgements, and cannot know it. Two quorums of three or five members may share only that one, so a shard ID was allocated twice. Once every commit of a shard is registered with the coordinators, all data depends on them.

**Size.** Two quorums of an even group share two voters. So four members tolerate one that is down and one rollback, and six a zone and one rollback, with Raft's rules unchanged. That covers a resumed follower. It did not cover the three cases below.

## A resumed leader

Its term may still be current. Entry checksums stop it from committing another entry at a used index, but not these:

- It allocates timestamps from its restored memory, and a quorum confirms its term.
- It appends an identical command, such as "allocate a shard ID". The followers acknowledge it, and a second caller gets the same ID.
- It answers a registry read without an entry that it had appended before the snapshot and acknowledged after it.

| Option | Result |
|---|---|
| A counter in each confirmation round, which followers require to increase | Unsafe: if its first heartbeats are lost, the resumed leader counts past the forgotten rounds. `model_continuity.pml` with `-DCOMPARE_ONLY_ROUND_IDS` finds that. |
| A nonce in each entry | Closes only the second case |
| A log entry for each confirmation | An fsync for each batch of timestamps; not built |
| **A nonce in each round, and a round between each result and its response** | Closes all three with one rule |

A heartbeat carries the nonces of the unconfirmed rounds. A follower accepts them only if they include its last round, and reports that round, so that a delayed response to a forgotten round counts for nothing. The oracle now allocates first and confirms afterwards, or a snapshot between the two would still repeat a range.

Followers keep the round in memory. My first plan, a new term at each restart of a follower, would have cost six elections in a rolling restart. Instead the leader does not count a restarted follower until a later round is confirmed without it, and starts a new term only if no quorum is left.

**Cost.** Timestamps and registry reads have no further message. In an even group each commit waits for one more round trip among the coordinators, without an fsync. Odd groups skip it, since it would prove nothing. A lone one-row transaction took 14.0 ms with three or five coordinators, and 15.0 ms with four or six (virtual time, 2 ms fsyncs, 0.5 ms round trips, mean of 50). Throughput with six was not measured.

**What remains a refusal.** A resumed leader may append to its own log before it learns anything. It then exits when a later leader's entry differs, and must be replaced. If lagging followers that make up half of the group with it take those entries, no candidate gets a quorum, and the log names the rebuild. A round before each append would prevent both, for a second round trip in each commit. That was [built later](../bugs/bug-resumed-leader-leaves-even-group-without-leader.md).

## Resizing

Four members became six through five, which tolerates no rollback. Between even sizes, two voters now join or leave in one joint membership. Replacements were joint already.

The test of that found another bug: three members could not grow to six at all. Three of six addresses are no majority, so the empty nodes joined nothing, and the members waited at their restart. Half of the addresses now identify the cluster, unless a peer has another one.

## Random values

Nonces, term IDs and log salts came from `math/rand/v2`, whose state a snapshot restores. They now come from `crypto/rand`.

**Limits of the tests.** No test resumes a real process. They give the followers the state that the forgotten part of the run would have left.
The simulation passed 40 of 40 seeds with `-coordinators 6` (from seed 6000), and 40 of 40 with four (from 4000).
