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
