# Pins yielded to the temporary output of a compaction

**Found by** a model testing under load.

**Symptom.** A cursor in use got 410 on a full cluster that accepted no write.

**Cause.** One heartbeat with an eighth of the reserve less free space ended the older pins, and a running compaction takes more than that.

**Fix.** A store reports the space of the run files that no replica uses: running outputs, dead ranges and files that await deletion. A loss counts only beyond the growth of that figure. Adding it to the free space was rejected: the two are not read at one instant, and one sum that is too high would make the next look like a loss.

**Tests.** `TestPinDoesNotYieldToOutputOfRunningCompaction`, `TestOutputOfRunningCompactionIsOverhead`.

**Cost.** None is known.
