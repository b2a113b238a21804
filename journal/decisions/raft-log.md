# The shared Raft log

## Problem

Every byte that a store writes passes through its Raft log, and every commit waits for the log's fsync. One log serves up to a few thousand groups. Entries range from 50 bytes at 200,000 per second to 1 MiB at hundreds of MB/s. About 256 MiB stay live, and an idle group must not keep old files on disk.

## Options

| | Commit | |
|---|---|---|
| A second Pebble instance | `4d17c69` | One key per entry, range deletions for truncation, 64 MiB memtables, no compression |
| A segmented log | `9aadd93`, which also removes the first; measured at `30a32b4` | One checksummed record per write in recycled 16 MiB files, with an index in memory |

Both used the same term index and entry cache.

## Measurements

`go test ./internal/multiraft/raftlog -run NONE -bench Write -benchtime 1x`. The two were run alternately, three times, with new seeds, on ext4 in a 32-core AMD EPYC VM that was running other work. Each cell is the range of the three runs. Groups have Zipf popularity and one is idle; every write is synced. CPU is that of the whole process, including the generator and the garbage collector. The benchmark checks errors but does not read entries back; the model tests do that for the segmented log.

| Workload | Log | CPU µs per entry | CPU ms per MB | Bytes written per payload byte | p50 ms | p99 ms | Disk MiB | Open ms |
|---|---|---|---|---|---|---|---|---|
| 1 × 200 B per write | Pebble | 164–227 | 820–1,135 | 22 | 0.21–0.38 | 0.66–1.8 | 1.6 | 30–48 |
| | Segmented | 86–132 | 432–662 | 23 | 0.15–0.18 | 0.39–1.6 | 1.5 | 4–7 |
| 1,000 × 50 B, 2,000 groups | Pebble | 6.3–7.0 | 126–140 | 5.7–6.1 | 2.3–2.9 | 4.6–8.7 | 499–544 | 1,066–1,791 |
| | Segmented | 1.0–1.2 | 21–24 | 1.39 | 0.76–0.89 | 2.4–3.3 | 160 | 268–352 |
| 16 × 16 KiB | Pebble | 274–308 | 17–19 | 4.0 | 1.4–1.7 | 6.3–8.2 | 765–813 | 575–825 |
| | Segmented | 19–25 | 1.1–1.5 | 1.02 | 0.39–0.49 | 1.4–1.9 | 273 | 120–182 |
| 4 × 1 MiB | Pebble | 14,400–16,100 | 14–15 | 3.3–3.4 | 10 | 395–491 | 848–921 | 958–1,050 |
| | Segmented | 1,080–1,530 | 1.0–1.5 | 1.01 | 4.6–6.9 | 18–21 | 274 | 223–281 |

The segmented log takes a sixth of the CPU for small entries, and under a tenth for large ones. Pebble's settings were chosen once and not tuned further; it would still have to write each byte at least twice.

### Distance from the hardware

A loop of `pwrite` and `fdatasync` over an already written file, in the same runs:

| Write size | Loop: CPU µs per write | Log: CPU µs per write | Loop: p50 ms | Log: p50 ms |
|---|---|---|---|---|
| 200 B | 79–90 | 86–132 | 0.14–0.15 | 0.15–0.18 |
| 50 KB | 118–130 | 1,040–1,220 | 0.19–0.20 | 0.76–0.89 |
| 256 KiB | 131–168 | 298–401 | 0.24–0.27 | 0.39–0.49 |
| 4 MiB | 1,290–1,650 | 4,320–6,140 | 2.1–2.9 | 4.6–6.9 |

A lone write is at the floor. Large writes cost about three times the loop's CPU: the log copies each byte into its record and checksums it twice, for the chunk and for the record. Over all workloads, the profile had system calls at 31%, copying at 11% and checksums at 9%. Writing large entries straight from their buffers with one checksum is the next step, if 1 ms per MB comes to matter. Small entries pay for the index, the cache and the garbage collector: 200,000 per second take about a quarter of a core.

### Each technique by itself

| Change | Without | With |
|---|---|---|
| Recycling files, 16 KiB entries | 1.8–2.6 ms CPU per MB, p50 0.68–0.90 ms | 1.1–1.5, p50 0.39–0.49 |
| Recycling files, 1 MiB entries | 1.5–2.1 ms CPU per MB, p50 7.6–9.9 ms | 1.0–1.5, p50 4.6–6.9 |
| Zero-filling a new file ahead of small records, lone writes | 133–157 µs CPU, p50 0.20–0.24 ms | 86–132, p50 0.15–0.18 |
| Zero-filling page by page, not 256 KiB at once | 428 bytes charged per payload byte, 72–97 µs CPU | 23 bytes, 86–132 µs |

Recycling costs about 50 MiB of spare files. The last row was a wrong guess in part. The large write created a large page cache folio, and I expected every sync to spend CPU on all of it. It does not measurably; only the kernel's accounting of dirtied bytes was inflated. The page-wise version stays because that figure is what per-process I/O statistics show.

## Design decisions

**Torn tail or corruption.** Unsynced sectors persist in any order, so an intact record after a damaged one proves nothing. Each record instead carries the length that was synced when it was written, and an empty marker record follows each sync. Damage below the greatest such length is corruption. Earlier segments have their final length in the next segment's header, and a clean shutdown puts the last one's in the control file. One case remains: after a crash, damage that also destroys every later record and marker looks like a torn tail. That is a rollback of one replica's disk, which replication has to tolerate anyway.

**Missing files.** The control file names the first and the last segment. A gap in the numbers would not reveal the loss of either.

**Stale data.** Each use of a file has a random salt, and recovery always starts a new segment. A record from a file's earlier use, or from beyond a torn record, can never become valid.

**Failed fsync.** The error is sticky. Linux marks the pages clean but keeps serving them, so recovery writes the unproven tail again before it syncs it.

**Idle groups.** Each segment starts with a checkpoint of every group's hard state and terms, so only entries can keep a segment alive. Once there are more than four segments, the oldest one's entries are copied forward if they fill at most an eighth of it, or if the files exceed twice the live bytes plus four segments.

**Memory.** The index takes 24 bytes per run of entries appended together. The worst case, 256 MiB of 50-byte entries appended singly, is an estimated 100 MB.

## Checking the tests

Thirteen guards were removed one at a time. The model tests, which inject an error at a random file operation and then cut the power, caught nine: the syncs before a rotation, before a release and at recovery, those of the checkpoint, the directory and its parents, the control file's write before reuse and its rewrite at open, and the salt. Directed tests caught the marker and relocation. Two survived, the rewrite after a failed fsync and the reader's lock on segments; each now has a test that fails without it.
