# A resumed leader kept an entry at which its successor had truncated the log

**Who found it:** the model that added [entry checksums](bug-resumed-store-serves-stale-reads-and-forks-log.md#replicas-that-differ), by reasoning. The tests forge the forgotten part of the leader's run. Nothing was run on a hypervisor.

**How it showed:** a leader that had resumed from a VM snapshot kept its own version of an entry, and went on as a follower with other data than its peers.

**Cause:** an append carries the checksum of its predecessor, which was read from that entry. If the predecessor was the log's base, the entry was gone, and the follower accepted zero as "unknown".

**Fix:** four paths led past the comparison.

| Path | Fix |
|---|---|
| A truncation | The log stores the base's checksum, in the record that truncates, and restates it in each segment. |
| A snapshot | The state of a shard and of the coordinators has the applied entry's checksum, so checkpoints and snapshots carry it. A reset of the log stores it. A new shard of a split or of `recover-shards` has zero. |
| A truncation between the creation of an append and its transmission | The append is dropped. |
| A snapshot's pending split, through which the receiver committed its own log by term and index | The split has its checksum. A receiver with another entry there applies nothing, and takes the snapshot. |

The state alone does not suffice: a log is truncated at an older index than its checkpoint's. Sending a snapshot when the checksum is unknown does not work, since a follower ignores one whose position it has.

A base that an earlier release left has no checksum until the next truncation. Entries that are appended after the upgrade are always covered.

**Tests:** `TestResumedLeaderKeepsNoEntryThatItsSuccessorHasTruncated` now truncates the log or installs a snapshot. Its earlier version erased the checksum in the message, which no fix could pass. `TestAppendIsNotSentWithoutChecksumOfTruncatedPredecessor` and `TestResumedLeaderAppliesNoOtherEntryAtPendingSplit` show the other two paths. `TestAppendsCarryChecksumOfTheirPredecessor` looks for false mismatches across a split, a merge, snapshots and restarts.

**Cost:** each truncation of a group reads one entry, outside the event loop. A log operation and three fields are new in data directory 6.
