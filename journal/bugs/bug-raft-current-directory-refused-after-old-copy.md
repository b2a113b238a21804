# After one start on an old copy, the current directory was refused

**Found by** a model testing the fixes of recovery, which followed the error's advice to put that directory back.

**Cause.** The run on the copy registered an incarnation before its replicas failed, so the current directory had missed a run.

**Fix.** A store with lost writes that is the last voter of any shard exits before it registers. It also puts the restart record back as it found it, since otherwise a second copy from the same run would pass.

While each shard has another voter left, the store still registers: that voter may have all the commits. Some replicas may then take part before another fails, so the directory from before is rightly an old copy too.

**Test.** `TestCurrentDirectoryServesAfterCopyWasRefused`.

**Cost.** A start with lost writes reads the shard map once.
