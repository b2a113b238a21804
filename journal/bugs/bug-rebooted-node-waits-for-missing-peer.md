# A rebooted node waits for a peer that is down

**Found by** a model reading the documented limits. One of three replicas is down, and the machine of a second reboots. A majority then runs on current disks, but does not serve. A shard waits unless its running replica won the last election, and the coordinators always wait. The wait ends when the missing node returns, is replaced by an empty one, or is declared lost.

**Cause.** A reboot erases the restart record, so the node cannot tell its disk from an older copy. If it is one, the missing node may have the only other copy of a commit, and the two running nodes would elect a leader without it.

**Tried.**

| Option | Result |
|---|---|
| Recover from any peer that believes it leads | Loses a commit in the model; see [term-registry.md](../decisions/term-registry.md). |
| Recover from the winner of the last registered term | In use. It does not help if that winner is the missing or the rebooted node. |
| Spare a replica that has provably never run | [In use](bug-known-missed-split-waits-for-dead-store.md), for shards created since the store's last start without a proof. |
| Trust the disk if its incarnation is the registered one | Unsafe: a copy taken during the last run has that incarnation too. |
| Keep the restart record on a disk | Unsafe: a snapshot of the machine restores it with the directory. |

The two running nodes hold the same state whether the rebooted disk is current or a copy from before a commit with the missing node. So no rule that they apply can be both safe and available. It would take a third party that records each acknowledgement, or an operator's statement, which `declare-lost` is.

For shards, the [commit registry](../decisions/commit-registry.md) now is such a party, and stores [recover from it](../decisions/recovery-from-registry.md). For the coordinators it is a fourth member, with which one [recovers from a blocking set](../decisions/coordinator-recovery.md). A group of three still waits, by the argument above.

**Test.** `TestMajorityWithRebootedNodeServesWhileLeaderIsDown`, for a store and for one of four coordinators. `TestNodeWithoutProofWaitsForMissingNode` has the wait of three.
