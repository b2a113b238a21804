# Backup, restore and repair

All figures are from a 32-core VM that other work kept at a load average of 60 to 320. CPU times are the more reliable. "Large" is `generate --seed 41 --changes 400000`: 140,000 pages, 5.5 million links, a backup of 188 MiB.

## Pending notifications

Notifications are not versioned, so a backup at T cannot read those that were pending at T: a worker may clear one before the backup arrives. The usual rule, to notify every cell newer than its ack, does not work here. The link observer is weak and has no ack, a deleted cell has no row in a backup, and a `Notify` has no cell at all.

Options, compared on paper:

| Option | Why not |
|---|---|
| Notify every observed cell at restore | A run for each of billions of pages, and it still loses deletions and `Notify`. |
| Notify the cells above the watermark | One quarantined row holds the watermark below the safe point, where tombstones are gone. It loses `Notify`. |
| Leaders remember cleared notifications for some seconds | Any election or split during the listing restarts the backup. |
| A replicated hold that keeps cleared notifications | New replicated state with an expiry, to clean up after a killed backup. |
| Version every notification | One more key for each page change, on the critical path. |

Chosen: list what is pending, *then* allocate T, and derive the notifications in between from the versions themselves. Only `Notify` needed a trace, a tombstone that ordinary collection removes. The link index pays nothing. Notifications keep their original timestamps, so the worker's usual comparison with the ack skips what a strong observer had done, and the backup need not know what an ack is.

Backfills arrived later and broke the first plan, which kept registrations inside the chunks. A backfill's notifications stand for cells of any age, so one that was unfinished at the first pass starts over. An application's worker can also register before or during the restore; its backfill would then have run over part of the data, or have hidden the backup's. So shards refuse registrations while they restore, and the last step sets them.

## Writing the data

Transactions were the obvious way, and wrong. Every restored page would notify, running workers would index pages against half-restored views, and strong observers would run twice. An undetermined commit could add a counter twice.

A restore instead closes all shards and writes each chunk as one Raft entry at one timestamp. Keys are written once in this engine, so a repeated chunk changes nothing. Writing at a future timestamp would have hidden the data without closing anything, but the oracle would then have to jump ahead of the clock by the duration of the restore.

The cluster is inspected before it is closed, so that a restore aimed at a production cluster by mistake does not stop it for a moment. It is inspected again afterwards, once the locks are gone.

Workers and gateways cache the suffix list, which a restore replaces. Reading it in every batch would make one shard a dependency of all work. Instead each response of a restored shard carries the restore's timestamp, and a process reloads when that changes, before it uses the list on what it read.

A review found that a read was admitted before it chose its timestamp, so one that was paused in between could see part of an import. The state is now checked after the read too.

## Speed

| Step | Result on the large data |
|---|---|
| First version | Backup: 6.8 CPU-seconds in the store, 7.1 in the gateway (73% of it Zstandard at its fastest level), 2.3 in the command. Restore: 11 in each store, of which 19% flush, 17% apply, 15% collection and 13% merges. |
| Send the next cursor before compressing (cacd03e) | One shard at a time: 11.9, 13.1 and 15.9 s became 9.8 to 9.9 s. Eight at a time: 3.7, 5.3 and 6.6 s became 2.7, 3.7 and 5.2 s. |
| Partition a repair's rows by page (6b98a67) | 1.1 million missing links, one run each: 161 s became 93 s, and the store's CPU 96 s became 50 s, of which the three scans are about 39. |

The restore's profile is the engine's ordinary write path. Shipping finished run files would save about half of it, but would tie backups to the engine's format; that was not built.

## Repair

A counter cannot be overwritten, and under load its value is never at rest. But its error at a snapshot stays its error, since the observer changes the counter and its expected value alike. Adding the negated error is right exactly once, so repairs exclude each other through one cell. A lease would have needed a clock; this needs none, and a killed repair leaves nothing behind.

`verify` names differences by holding the rows of a few hash buckets in memory, 200,000 for each scan. With every bucket differing, that would take 110 scans of the large data. Repair writes those rows to up to 256 temporary files in one scan: 112 files and 2.6 GB there.

The first large run made 679 corrections for 109 missing links, and gave up after eight rounds. A concurrent change had made `buildKeys` reuse its buffer, and repair kept the keys. Its final verification reported the failure, as it should.

## Checks

On a local cluster under ingest, a store and the gateway were killed during a backup. The restore into five stores was killed once; during its second run a store, a coordinator and the gateway were killed. The export then equalled the source's export at the backup's snapshot, and the 4,701 pending pages were indexed. Two repairs of 68,875 deleted links ran under ingest while their gateway was killed, and `verify` passed.

Each of these removals made a test fail: the trace of `Notify`, the first pass, the restart of a backfill, the raising of the oracle, the safe point after a restore, the pin, the reload in the observer and in queries, the wait for locks, the second inspection, the ban on merges, the check after a read, the wait for the stable timestamp, the repair token, and repair's two checks for newer versions. So did three changes to the format of run files, against the stored fixture. The wait for a stable timestamp at the end of a restore has no deterministic test.

## Registrations that change during a backup

The manifest first had the observers of the second pass's beginning. A shard derives a chunk's notifications from the observers that it has when it is read, so one that was removed in between was restored without some, and its watermark passed them. The observers are now listed after the last chunk. A backfill that was registered after the snapshot gets the snapshot as its timestamp, since the restored oracle starts only above that, and a run clears no notification above its start.
