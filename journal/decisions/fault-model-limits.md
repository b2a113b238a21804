# What no node can detect

Each case of [the fault model's last class](../../docs/concepts/guarantees.md#beyond-the-model) has the same proof. There are two runs, one with a lost commit and one without, in which the running nodes have equal disks, memory and messages. They must serve in the second, so they serve in the first.

| Case | The run without a loss | What is left to do |
|---|---|---|
| All nodes reboot on copies of one instant | The power failed at that instant. | No coordinator has a restart record in either run, so both start a new timeline. |
| All nodes resume with their memory | All were paused at that instant. | Nothing marks the resume, so [lost tokens are accepted](tokens.md#what-no-token-can-detect). |
| A sole coordinator reboots on a copy | It lost power at the time of the copy, and the later requests never reached it. | A new timeline. If a store has recorded a later commit, the runs differ, and the coordinator exits. |
| More coordinators are rolled back than the size tolerates | See below. | The same check by the stores |
| `--declare-lost` | The directory is current, and the missing members have no further commit. | The default is to wait. |
| `recover` | The cluster stopped at the time of the stores' copies. | It requires `--accept-data-loss`. |

**The size of a group.** Let n ≤ 2f + r. A quorum has at most n − f members, since the group serves with f down. Let one quorum commit. Then r of its members return to their earlier state, and the others, at most f, stop. The running members have the state of a run in which those f stopped before the commit, and must serve. So n ≥ 2f + r + 1. An old disk counts toward r if its recovery relies on a resumed peer.

**A recovery** reads only the stores that report. The evidence of a later commit may be in the lost registry or on another store: a leader that has resumed and reused an index, the position of a merged shard, a store's own old copy, or the bar of an earlier recovery.
