# A shard's transfer starts again after a fault

**Open.** **Found by** a model reading [the design of transfers](shard-transfer.md). No answer is wrong. But a move or repair never ends if faults come more often than it takes, and a repair's shard has one replica less until then.

**How it shows.** The tests stop a transfer once the target has all files, and count the bytes that are sent after a fault.

| Fault | Result | Cause |
|---|---|---|
| Broken connection between files | Resumes | |
| Restart of the target | All 380 KB again | Its list of received files is only in memory, so they are deleted as unused. |
| Restart of the source | All 380 KB again | A file is named by its number and by an ID that is new at each start. |
| Broken connection, and a new leader | All 380 KB again | Each replica compacts on its own, so the new source has other files. |
| Three broken connections within a file | That file three times | The target learns a file's number only at its end, and discards an unfinished one. A partition can be one file of up to about 2 GiB. |

**Options.** None of these is a small change, and a mistake in one installs a replica with wrong rows.

| Option | Verdict |
|---|---|
| Keep the source's ID across restarts | Unsafe, by the code: a crash or a restored disk frees file numbers, and the target would take an old file for a new one. |
| A record in each received file, a hash that the source recomputes, and a new leader that asks the first source to resume | Built earlier, with transfers from several sources, and not released: that implementation had two bugs that lost data. It is still the likeliest design. |
| Resume within a file | Not built. The file's number and sections must precede its data, the inventory needs an offset, and the sender must send that file first. |

**Tests.** `TestTransferKeepsReceivedFilesAcrossFaults` (`transfer-restarts-from-first-file`) and `TestTransferResumesWithinFile` (`transfer-repeats-interrupted-file`) are expected to fail. Both also check that the move ends with the right rows once the faults stop.
