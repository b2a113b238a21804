# Recovering from one peer

## The problem

A replica that restarted while another of its shard was down stopped the shard, although the third had led all along. With three stores and one of them dead, even a planned restart did that. The design allowed the wait only when no leader remains.

## Options

| Option | Verdict |
|---|---|
| Recover from any peer that believes it leads, as the design says | Unsafe. The replica may have elected the silent third one and forgotten it. `model_recovery.pml` with `-DTRUST_ANY_LEADER` loses a committed entry with one rolled-back disk. |
| Leave a token with the leader at a graceful stop | Not built. It does nothing after a crash. |
| Bound the leader's pause with a lease | No safety property may depend on a clock. |
| The winner registers its term with the coordinators before it serves | Unsafe, although no election would wait: a forgotten vote lets a candidate win *after* the replica has recovered from the old leader (`-DREGISTER_AFTER_WIN`). |
| **A candidate registers its term before it asks for votes** | Chosen. It holds in all 8.4 million states of the model. |

The earlier conclusion, that only a clock can tell a current leader from a deposed one, holds among the three replicas. The coordinators are a fourth party that every shard already depends on.

The rule is about the *winner* of the last registered term, not a present leader. While one follower is down and the other restarts, the leader steps down within two seconds, so "a leader remains" would rarely be true by the time it matters.

## Costs

- An election or transfer takes one more round trip and one coordinator log write. A store's registrations share one call. Pre-vote keeps an isolated replica from registering terms.
- No shard elects a leader while the coordinators have none. A new leader already served no read or prewrite before its first timestamp, so what is lost is the commit of transactions that already had theirs.
- The coordinators keep one integer for each shard. A rebuilt group keeps none for the shards that are older than it, and an unknown term means the old rule. Trusting the next election was wrong: its candidate may have missed later terms.

## What still waits

- The last winner is down, or is the replica that crashed. A graceful stop hands the leadership over first, and so avoids the second case.
- A later candidate has registered a term and not won it.
- Coordinators, which have no fourth party. Their only override was an empty node at the missing address, which a dead machine does not allow, so they got `--declare-lost`.

The stores' override, `declare-lost`, had a hole: a gateway answered 503 until it had opened the index, which needs the very shards that wait. After a power failure of the whole cluster it could not be called at all.

## Tests

`TestDeclareLostReleasesRestartedReplicaAndRebuilds` asserted the old limit whichever replica led, and timed out once the shard went on. It now gives the leadership to the store that it stops. `TestRecoveringReplicaLearnsThatSilentPeerWasRemoved` timed out once because its replica recovered from the leader before a second peer replied, which also bypassed the guard that it tests. It now hides the win from the replies.

Each of these changes makes its test fail: trusting any winner, sending votes before the registration, and never trusting a winner.

Twenty-one fault seeds (9100 to 9111, 9200 to 9208) passed. `TestMergeSurvivesLeaderChangeAtEachStep/UNFREEZE/replicated=true` timed out once, on a machine with a load average of 40, waiting for a new leader. That left no log, and about 2,600 further runs of its cases under load did not repeat it. One history fits and is within the limit above: the third store's replica of the new shard had not recovered when its leader was isolated. [library-contracts.md](library-contracts.md#the-unexplained-events) has the evidence for it.

The term registry was later [replaced by the commit registry](recovery-from-registry.md).
