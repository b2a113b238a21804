# One command had the rollups of up to 1,024 counters of any size

**Found by** a model that read the code after [the same bug in notifications](bug-txn-notification-clear-exceeds-raft-message.md).

**Symptom.** Reading 190 to 320 MiB of large counters stopped writes for 25 s in 1 of 4 runs.

**Cause.** `writeRollups` bounded the counters of a command, and not its bytes.

**Fix.** A command ends after 1 MiB, and the other counters wait for the next maintenance round.

**Test.** `TestRollupsAreWrittenInEntriesOfBoundedSize`.

**Cost.** A shard writes about 1 MiB of rollups in each round at most.
