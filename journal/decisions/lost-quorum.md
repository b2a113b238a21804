# Lost quorums

`declare-lost` and `drain` only steer the planner, which needs a quorum for every step. A shard with two lost disks, or a cluster with two lost coordinators, stayed down for good.

## Shards

| Option | Verdict |
|---|---|
| Force the survivor's membership to itself, under the same shard ID | Other survivors keep logs with the same terms and indexes and other contents. A survivor that missed a merge has an ID that other stores have tombstoned. One that missed a split overlaps a healthy shard. Each needs a rule of its own. |
| An offline tool on the data directory | The choice of the newest copy needs all stores, and healthy shards would stop. |
| **A new shard ID and a much higher epoch, online** | Chosen. To every existing check, the old replicas look merged away, so snapshots replace them and stores destroy them with no new code. |

- The survivor's whole log is applied first. Followers learn of a commit up to a heartbeat late, so its last acknowledged commits are usually there. That log can hold a split, so the plan is made again afterwards. Membership changes in it are rejected, since one could destroy the last copy.
- The plan cuts the rows at every boundary that the shard map or any replica has. Taking whole descriptors, newest first, would drop a parent for one child, see a gap where the other is, and cover a healthy range with an empty shard.
- Heartbeats cannot tell a paused store from a dead one, but its kernel still accepts connections. A partition cannot be told apart at all, so the lost stores are fenced at their next heartbeat.
- Locks below the cluster's safe point are dropped. Their outcome may have been collected, and they would hold the stable timestamp for ever.
- Missed at first: transactions outlive the recovery. In a run on two cores, `verify --repair` failed on a cell that referred to a version that did not exist. A worker can read a page from a lost store, and commit its copy on the new shard. The new shards are now fenced at a fresh timestamp. Without the fence, 2 of 20 runs of `TestRepairAndReplayAfterRecoveryFromStaleStore` failed that way. A third left one page at an old version, which a worker's delayed report explains: it clears a notification for a run that committed only on the lost stores. A report from below the fence now counts only under a claim that the leader holds. With both guards, 60 of 60 runs passed.
- Wrong guess: that a survivor has no leader by the time its peers can be declared lost (2 s). A quiescent leader takes longer to step down, and the first run on real processes failed on that. The command now waits for it.

## Coordinators

| Option | Verdict |
|---|---|
| Force a surviving member to lead alone | Its ceiling and its shard IDs may be behind, so the stores must be asked anyway, and the loss of all members needs a second procedure. |
| A command that reads the stores and writes a state | A store serves nothing before its first heartbeat is answered. The operator must list every store, and nothing shows that the list is complete. |
| **An empty group that takes heartbeats before it allocates** | Chosen. The ordinary heartbeats rebuild the directory and the map. It is complete when leaders cover all rows, and a leader has applied every commit of its shard. |

The new group has a cluster ID of its own, so the existing checks keep former members out of it. The stores keep theirs, and need no restart.

Clients check no identity, so a former majority at its old addresses could give them old timestamps. Stores therefore record a generation. Making a leader wait for a heartbeat before its first timestamp would add up to 600 ms to each failover, so it asks up to five stores instead, and takes the first answer. If it reaches none it serves, since stores wait for a coordinator at a cold start.
