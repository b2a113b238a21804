# A third record of each commit

## The problem

Let A and B commit an entry, B return to an earlier state that it cannot recognize, and A stop. B and C then hold what they would hold if the entry had never been sent. That was the argument for leaving [restored memory](../bugs/bug-snapshot-with-memory-loses-commits.md) and [`declare-lost` after a restore](../bugs/bug-declare-lost-after-restored-copy.md) open. It holds among the three replicas, but each election already passes through the coordinators.

## Options

| Option | Verdict |
|---|---|
| Linux's VM generation ID, a jump of the clocks, or broken connections | Not built. The notice comes after the process has resumed, needs the hypervisor's support, and says nothing of a copied disk. |
| Never excuse a lost store without a proof | Not built. It refuses every `declare-lost` after a power failure, and leaves restored memory. |
| Report positions in heartbeats | Not built for shards. It misses the commits since the last heartbeat. |
| Register only that C lags | Unsafe by argument: B's copy may be from after that registration. |
| Delay the apply until the position is registered | Unsafe by argument: A would have committed an entry that the others may replace. |
| Skip the registration once one voter more than a quorum has the entry | Built first. [Unsafe with five replicas](../bugs/bug-commits2-five-replicas-lose-commits-after-two-snapshots.md). |
| **Commit an entry once all voters have it, or its position is registered** | Chosen. |

## The rules

- A leader keeps acknowledgements from Raft until one of the two holds. It registers at once if a voter is already behind, and otherwise after 25 ms.
- A candidate registers the end of its log. The coordinators give it the term only if that reaches the position and no one else has the term, so a forgotten vote elects no second leader.
- They refuse a position of an earlier term, so none can arrive behind a candidate's check.
- A position names the replicas that acknowledged it. One whose log ends before it has [lost writes](../bugs/bug-known-log-tail-loss-is-silent.md). A store checks that at its start, and accepting the loss clears its positions.
- Changes of the membership, splits, merges and the first entry of a term are [always registered](../bugs/bug-history3-restored-former-members-replace-shard.md).
- A leader names its previous position, so one that was resumed from a snapshot is refused, and exits.

An entry that all voters hold is on every replica of an electing quorum, and so survives the rollback of a minority. A registered position is on a quorum, so plain faults leave an electable replica. The exemption of entries that all voters hold was later [removed](register-every-commit.md).

## Cost

A commit waits for the slowest of three replicas, up to 25 ms and then for one write by the coordinators. While a replica is down, and always with one or two replicas, each batch of commits takes that write, and none commits while the coordinators have no leader. An election takes one more call, in parallel with the others, and so does the start of a store.

`bench --preload 3000 --rate 500 --query-rate 100 --duration 8s`, alternately on a 32-core machine with a load average of 80 to 100. Every run passed `verify`. The new build also has the [tail mark](../bugs/bug-sole-replica-loses-log-tail-with-reboot.md) and other fixes. The runs are short and noisy, and peak throughput was not measured.

| Stores | Build | Freshness p50, ms | Changes per CPU-second |
|---|---|---|---|
| 3 | 755fa62 | 217, 180, 244 | 268, 185, 177 |
| 3 | new | 203, 193, 269 | 243, 186, 194 |
| 1 | 755fa62 | 198, 223, 1,104 | 329, 316, 465 |
| 1 | new | 237, 241, 763 | 204, 194, 333 |
