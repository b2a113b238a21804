# A checkpoint marked a file complete that was never read

**Found** by a model testing the clients. `tar -x` rewrote a file during a load, and both that run and the next exited with 0 without its pages.

**Cause.** Progress was saved under the size and time of the listing, whatever the file held when it was read.

**Fix.** With a checkpoint, each read checks the size and time of the open file. After a difference no progress is saved for it, and the run reports it. A check only before and after reading would miss the progress that is saved meanwhile.

**Test.** `TestCheckpointHasNoProgressForFileThatIsBeingCopied`.

**Cost.** One `fstat` for each read. A file that grows during a load with a checkpoint now gives exit code 1.
