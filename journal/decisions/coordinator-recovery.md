# Recovery of a coordinator from a blocking set

**Problem.** A coordinator without a restart record waited for every other voter. With a zone down, one reboot stopped all ingest until an operator passed `--declare-lost`. A larger group did not end that wait.

| Option | Result |
|---|---|
| Take the bounds from n − quorum + 1 current peers, which intersect every quorum | Unsafe. A silent leader holds the forgotten acknowledgement, and gets the last one of its quorum from a peer that has already replied. `model_fence.pml` with `-DSKIP_FENCE` finds a loss among five. An even group would absorb one such rollback, but six must tolerate two old disks. |
| Recover from the winner of the last term, as shards did | No registry knows the coordinators' last term, and the winner may be the one that is down. |
| **The same peers first enter a new term** | Holds in 1,213,534 states for five members, and 114,610 for four |

The replica learns the greatest term T, has the peers enter T, then T + 1, and only then takes their positions. The middle step keeps every term within one of a quorum's, on which the next recovery relies. The model has one restart, so that step is argued and not checked.

**Cost.** One election, and only if a voter is still silent after 1 s. A rolling reboot of a healthy group keeps its term.

**Timeline.** The rebooted member may win that election, and at first then started a new timeline, which rejected every cursor. It now keeps the timeline if a blocking set of its peers has not rebooted.

**Membership.** The quorums of one membership say nothing about those of the previous or the next. At first a peer with a pending change simply did not count. I took that for a window of a second, but an independent test showed that it can last for ever: the change cannot commit without the rebooted member. Peers now report each membership since their last applied command, proposed ones included, and the set must intersect the quorums of all. This part is argued and has unit tests, but is not in the model.

**What still waits.** Three members with one down have no blocking set. Nor does any group whose members have all rebooted. I considered deleting `--declare-lost`, which would leave a rebuild as the only way past a machine that stays down after a power failure. That ends every feed's checkpoint, so the flag stays, with `--accept-data-loss`. A shortened `--coordinators` excused a voter in the same way with no flag at all, and now needs it too. The member that has the flag tells each peer when it registers its incarnation, so whichever is elected starts a new timeline.
