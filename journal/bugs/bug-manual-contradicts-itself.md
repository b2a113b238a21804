# The manual contradicted itself in 19 places

**Found by** a model that listed the promises of v0.4.0.

| Contradiction | Resolution |
|---|---|
| All views follow within seconds, or the ranking views can lag | Text: a second stage was always the design. |
| `block` hides links in all views, or does not wait for the ranking views | Product: it waits. |
| Checkpoints survive a reboot, or not while a shard is unavailable | Open: `delayed-checkpoint-lost-at-power-failure`. |
| Full disks are tolerated and deletions continue, or they can stall (two places) | Open where the README lists it. |
| Every request is safe to repeat, or not `drain` by name | Text: a name can pass to a replacement by design. |
| Default queries wait for no writer, or can after `block` | Product, or open where the README lists it. |
| A record is a line, or an indented object | Text. |
| The order of inlinks | Text of the Go documentation. |
| Blocked pages are erased, or can stay on disk | Text: garbage is rewritten only where that pays. |
| No redundant observer runs, or repeated calls | No change: one run commits, and a call is repeated only after a failure or conflict. |
| Three stores are required, or one replica is allowed | Text. |
| Old disks of all stores are detected, or of all nodes are not | No change: both hold. |
| A rebooted store serves without waiting, or can wait | No change: recovery.md has the one condition. |
| The condition of `declare-lost` for a waiting store | Text: the procedure has the alert's condition. |
| Kafka offsets follow committed pages, or rejected ones too | Text, and the example names each rejected offset. |
| 1,024 or 32 partitions of a backup | Text. |
| A lost store is permanent, or may return | Text of the help. |
| CPU and freshness in the summary of the figures | Text: it leads with the default configuration. |

The rolling restart after the node certificates have expired stopped ingest at the second store. Nodes rightly refuse expired peers, so the procedure now says to restart all at once.
