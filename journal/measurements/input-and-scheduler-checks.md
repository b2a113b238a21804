# Checks of the input rules and of the scheduler

A model that wrote neither change ran the commands as separate processes, and compared them with v0.5.0.

## Input, at e04b65d9

| Check | Result |
|---|---|
| 100 stated values of the small cases | All hold. |
| 56 sample files, each as a file and as a pipe | Equal to v0.5.0, except [four pages and one exit code](../decisions/html-tree-from-library.md#comparison-with-v050) |
| 13 layouts of requests and responses, in 10 forms: split files, partitions, pipes, duplicates | No response to a POST is committed, and no page is absent with exit code 0. |
| Crawls by wget (also deduplicated), warcio and scrapy-warcio, and an extract of responses | Equal to v0.5.0 as files, as a pipe and in three partitions |
| 143,800 links of random bytes under 213 charset labels, against `@exodus/bytes` | All legacy charsets agree; v0.5.0 had 19,592 differences. In 89 anchors of invalid UTF-8 the count of U+FFFD differs. |
| 1,704 pages of documentation, each with a stray end tag in an appended SVG | 8 were rejected, from 0.8 MB on. The bound on the tree now recognizes closed formatting elements, and 4 remain, of 4.4 to 8.5 MB. |
| A short page without links that refreshes to `#top` | It was skipped with exit code 0. Fixed. |

Two costs remain, and both follow from the rule that a POST in any file counts:

- Beside a file of an unknown format, such as a CDX index, all responses without requests are rejected. v0.5.0 rejected only that file.
- Each partition of a crawl without requests reads all files. With 64 files (1.4 GB, 295 MB compressed), a partition of one file took 4.2 to 4.7 s of CPU, against 1.4 to 1.7 s, in three alternating runs. v0.5.0 read 100 records of each file, which here is a quarter, so the ratio grows with the files.

## Sweeps, the ranking fill and exports, between 17d4c313 and 44979977

Each cluster had three coordinators and three stores. The links after each exit code 0 of a sweep were compared with a separate model.

| Check | Result |
|---|---|
| 33 blocks and unblocks of 8,000 pages beside ingest, with 11 faults: kills and pauses of nodes, a killed command, a reversal, a repair, a restart and a reboot of all | Exact |
| Six rounds of 17 overlapping blocks and unblocks, with a killed gateway | Exact |
| A block and an unblock that v0.5.0 left running, or that a backup held | Each completes without a command. |
| A ranking fill through seven kills beside a block, and two that v0.5.0 left running | `verify` passes. |
| 8 exports of 4 million links in 1 to 8 partitions, with kills, pauses and `--resume` | Exact, and so were 8 more after 44979977. DuckDB, pyarrow, Polars and fastparquet read the joined Parquet files. |
| Both formats, four selections, and 1, 3 and 20 partitions | Rows and schemas equal those of v0.5.0. |
| A full output disk, full stores, two exports at once, an expiring snapshot, a replaced cluster | Exact, or exit code 1 |
| Some partitions from the HTTP plan or v0.5.0, and others from the command | **Rows were absent or repeated, with exit code 0.** Exact in 8 runs at 44979977. |
| 120 pairs of exports to MinIO, held or killed at a chosen request | No mixed snapshots, and no change after exit code 0. A name stayed refused in 5, both failed in 3, and the loser copied the winner's files in 4. |
| 300 such pairs from 44979977 on | Only `killed-s3-deletion-blocks-name` remains, in 4. |
| `--resume` in MinIO with files of many parts | Exact in 10 runs after a kill. Beside a paused export that continues, both failed in 9 of 10. Since the parts are compared first, 1 of 10 does, and keeps the earlier files: `resume-beside-running-s3-export-fails-both`. |

Freshness beside a job, Ceph and network file systems were not checked.
