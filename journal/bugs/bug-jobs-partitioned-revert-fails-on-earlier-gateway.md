# A partitioned revert failed on a gateway of v0.4.0

**Found by** a model testing the fixes of `revert`.

**Symptom.** The new command exited with `unknown parameter "division"`.

**Cause.** That gateway cannot check that all partitions divide the backup alike.

**Fix.** The refusal stays, since without the check a revert can skip pages. The error says to upgrade the gateway or to omit `--partition`, and the changelog has the step.

**Tests.** None: only the message changed.
