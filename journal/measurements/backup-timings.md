# Timings of backup, restore and revert

These figures were published with 997f42e. Three runs each used three local stores with 2.7 million links (`generate --seed 1502 --workload first-crawl --changes 60000`), whose backup has 89 MiB. The machine was a heavily overloaded 32-core AMD EPYC VM.

| µs of CPU per link | Stores | Gateway and command |
|---|---|---|
| `verify` | 1.4 to 1.7 | 0.1 |
| `backup` | 1.7 to 2.0 | 2.8 to 3.2 |
| `restore` | 6.8 to 9.8 | 2.0 to 2.3 |

These are single runs with one store on 8 AMD EPYC cores, after `generate --seed 31337` with 4,000 and 400,000 changes:

| | 1,400 pages | 140,000 pages |
|---|---|---|
| Full backup | 4.0 MB, 0.4 s | 213 MB, 3.7 s |
| Increment after 1% of the pages have changed | 0.05 MB, 0.4 s | 3.8 MB, 0.9 s |
| `backup merge` of both | 0.2 s | 2.2 s |
| `restore` of both | 0.9 s | 6.6 s |
| `revert --to`, of half as many pages | 0.4 s | 9.7 s |
| `revert --from-backup`, of the same share | 0.7 s | 24 s |

A gateway takes 64 requests, and a backup sends two for each of its `--parallelism` ranges. Beyond one gateway, use [partitions](../../docs/operations/backup.md#on-many-machines). A repair takes three or more scans of the kind that `verify` makes, and one more for each further 50 million rows or so in differing buckets.
