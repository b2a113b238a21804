# The independent check of v0.4.0

The tester wrote none of the product. Clients recorded their requests and responses while real processes failed under load. The history checker and the model of all views share no code with the product or its tests. One 32-core VM ran everything, with a load average of 80 to 330.

No run lost an acknowledged write or gave a wrong answer. The results are of 68d034c8 unless they name another commit. 7d429906 adds one fix from this check, and changes of placement and of the health monitor. 6e25afc5 then fixed a deadlock at a store's start that the simulation had found. On it, one seed of the history checker (45 s), one of `test/faults` and 50 of the simulation passed.

## Promises

| Promise | Test | Result |
|---|---|---|
| P1 to P6, feeds, blocks, backups | The history checker, 100 s a seed: kills, pauses, partitions, reboots, wiped and old disks; 3 to 9 stores, and 3 to 6 coordinators | 7 seeds passed, 2 on 7d429906, and 10 on earlier commits. |
| The same | `test/faults`, seeds 9001 to 9008, with 330 faults | All passed, as did 9010 and 9011 on 7d429906. |
| Progress during a lasting fault | All 49 sustained faults in one run, on e3e01967 | Passed |
| P1 after a power loss | 20 shutdowns of ext4, with 21,390 acknowledged changes | None was lost. |
| Earlier bugs stay fixed | Their 98 reproductions | 96 passed. [Two did not reach their check](#failures). |
| Operations under faults | 30 seeds of each of the simulation's 9 scenarios; `repair` on 4b147db0 | All passed, as did 40 seeds with four coordinators. |
| `--print-acks` | The command and the nodes are killed; blank, invalid and CRLF lines | All 36,628 acknowledged pages were indexed. |
| Named feeds, ranking events, the Python client | 240,868 events, through 16 faults and 67 cut connections | The copy equalled each export and the model. |
| Top anchors | Anchors enter and leave the first 32, in 30 rounds with kills | Equal to the model |
| `s3://` | Ingest, export, increments, merge, prune, revert and restore, while MinIO, nodes and commands are killed | Equal |
| Partitions | An initial load, increments, both kinds of revert and a restore, each interrupted | Equal |
| `maintenance`, `events` | Six coordinators and six stores; a zone is killed for longer than `--dead-store-timeout`; all restart | No replica moved. The window and the events survived. |
| Rolling upgrades | To a build with a raised version, back, and again; two nodes are killed during `finalize` | Equal |
| Data of v0.1.0 to v0.3.0 | Their programs wrote directories and backups with pending notifications and, from v0.2.0, a block. They were killed with 27 to 8,719 locks. | Equal after the upgrade, further changes, and a restore |
| Go programs of v0.3.0 | Its tutorial, its examples and the calls of its API page | They run, except that `NewCheckpoint(ctx, tag)`, `NewCheckpointAt` and `CheckTimestamp` no longer compile. Tokens replaced them. |
| Installation | The quick start and real WARC files, from an archive and from `go install`, without the clone | Passed |

## Two cores

`go run ./cmd/cutwater demo` passed on e7ce1e2e and 7d429906, in 4 to 5 minutes with its build. No single run of `make test` was free of failures. It takes about 38 minutes.

| Commit | Result |
|---|---|
| e7ce1e2e | Only `TestShortFaultRun` failed, while other programs shared the cores: three probes exceeded their 20 s. On two idle cores the same faults passed, and the probes used up to 12.5 s. Each waits for the ranking stage. |
| 46f90536 | Two tests failed, so the last two packages did not run. One was [a bug](../bugs/bug-declare-lost-keeps-timeline.md), and 32523eda fixed the other. |
| 7d429906 | The two packages that had failed passed, and so did `test/faults` and `internal/bench`. The others were not repeated. |

## Failures

| Failure | Cause |
|---|---|
| `restart_while_down` could not pass for coordinators. | The harness's disk hid the real file system, so nodes kept no restart record. e3e01967 fixed it. |
| The power-loss test's nodes got `EIO` at their start. | Probably other tests' mount namespaces, which copy a mount and so keep the file system that was shut down. Under `unshare -m` the same seed passed. |
| The reproduction of a blocked log elected another coordinator than it expected. | Its setup assumes an order of succession. Two repetitions passed. |
| In a reproduction with one replica and a killed store, a restarted gateway was not ready after 30 s. | Unknown: 12 repetitions passed. That store may have had the only replica of the index's metadata. |

## Changed tests

| Test | Verdict |
|---|---|
| `TestEstimateFollowsRealGarbage`, from 20% to 25% | Restored to 20%, with blocks of 2 KiB instead of 1. The bias is then 14%. |
| The health monitor's gap between stalls, from 1 to 9 s | Kept: frequent stalls are meant to count now. It is a literal, so it no longer follows the constant that it tests. |
| A retried commit after the restart of a snapshot's sender | It had only the test's timeout of 4 minutes, and now has 10 s. |
| The observer tests for rounds of 240 ms, and the steady load's first second | Kept: the rows of a round are the same, and the limit is one batch lower. |
| The simulation's damaged files | Kept. No fault now restores an old disk that is also damaged. |
| A Raft transcript without an empty append; a forecast's layout after 3 minutes instead of 2 | Kept: both follow intended changes. |

## Not tested

- Six billion pages, runs of days, a real VM snapshot or power cut, AWS S3, arm64, and an upgrade between two real releases without downtime
- Imports on full disks, with real processes: 12 runs were equal, but only one import was held up by its full disks.
