# Correcting the measurements

A review of `cutwater bench` found figures that flattered the system, and checks that were skipped.

| Fault | Chosen | Rejected |
|---|---|---|
| One quiet second ended a run, but collection waits for the retention. 9 of one run's 17 collections came later. | Both ends wait for the safe point. | |
| Disk use was not measured. | Stores report the totals of the directory walk that the disk budget makes anyway, now every 2 s instead of 10. | A walk by the load generator cannot see other machines. The engine's own totals omit the output of running compactions. |
| "Commits resume" took the earliest acknowledged probe, which need not touch the dead store. | One transaction on each shard after the kill; the last commit counts. Earlier figures are not comparable. | Filtering probes by the victim's shards gives nothing if it leads no page shard. |
| "No node exited" was skipped with `--endpoint`. | Process IDs in the status, with `--allowed-exits` for deliberate kills. | |
| Background answers were not checked. | Bounds from what the run reads anyway, compared afterwards. | Repeating each query at its snapshot adds load, and compares the system with itself. Only the load's first and last state as bounds would allow almost any count. |
| One process generated and exported all pages for the checksum. | The checksum is a sum, so each load process takes a share of the indexes and of the export's segments. | Matching shares would make every process generate every URL. |
| `hot-url` alters its count only with new and deleted pages, 40% of the changes. | `hot-count` removes the link in one pass and adds it in the next. | Alternating by page would cancel the deltas inside each batch. |

The rejected options were not built.

## What the check of background answers misses

An answer is exact only if no page that links to its target changed between the last watermark and its snapshot, about a second plus the freshness. Each such change widens the allowed range of the count by one or two. A run keeps at most 20,000 answers, and anchors are not compared.
