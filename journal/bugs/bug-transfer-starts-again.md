# A shard's transfer started again after a fault

**Found by** a model reading [the design of transfers](../decisions/shard-transfer.md). No answer was wrong. But a move or repair never ended if faults came more often than it took, and a repair's shard had one replica less until then.

**How it showed.** The tests stop a transfer once the target has all files, and count the bytes that are sent after a fault.

| Fault | Result | Cause |
|---|---|---|
| Restart of the target | All 380 KB again | Its list of received files was only in memory, so they were deleted as unused. |
| Restart of the source | All 380 KB again | A file was named by its number and by an ID that was new at each start. |
| Broken connection, and a new leader | All 380 KB again | Each replica compacts on its own, so the new source has other files. |
| Three broken connections within a file | That file three times | The target learned a file's number only at its end, and discarded an unfinished one. |

**Fix.**

- A file's index now precedes its data, and the target stores it in a record. So it knows the sections of an unfinished file, and after a restart keeps those before the first wrong checksum.
- A copy is identified only by a SHA-256 of its index and sections. The target computes it from the bytes that it has, the source from its own file, and each connection proves each file. The target opens no other. A file is synced before it counts as finished, also after a restart.
- The target redirects another leader's offer to the first source, which continues as a follower once it has applied what that leader offered. If the source makes no progress for as long as its files took, and at most for 2 minutes, the leader sends its own.
- Unused files stay for 15 minutes instead of one, since a shard under repair has no leader while its source reboots.

| Rejected | Why |
|---|---|
| Keeping the source's ID across restarts | A crash or a restored disk frees file numbers, and the target would take an old file for a new one. |
| Storing the digest in the record | A record that outlives its file, or a copied directory, would then prove bytes that nobody has read. |
| Files from several sources | An earlier, unreleased attempt had two bugs that lost data. The result is still the runs of one view of one replica. |
| Moving the leadership back to the source | The balancer and the handovers would move it away again. |

**Tests.** `TestTransferKeepsReceivedFilesAcrossFaults` and `TestTransferResumesWithinFile` failed before. `TestTransferAdvancesWithinFileAcrossPowerLosses`, `TestCopyOfOtherContentIsReplaced`, `TestCopyThatWasDamagedDuringRestartIsRepaired`, `TestReceiverUsesOnlyCopiesThatItsSenderHasProved` and `TestLeaderSendsItsOwnFilesIfSourceStaysDown` cover the guards.

**Cost.** The protocol between nodes changes. Both ends hash what is sent, and the target syncs three more times for each file. A restarted end reads the transferred bytes once more from its own disk. If the source is gone for good, the next one starts 2 s to 2 minutes later, and from the first file.
