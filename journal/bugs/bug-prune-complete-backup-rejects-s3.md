# `--complete-backup` rejected `s3://`

**Found by** a model testing the fixes of `backup prune`.

**Symptom.** A prefix with only some partitions could not be pruned: the flag was a usage error, and the command failed without it.

**Cause.** Its help text called the value a directory, which selects the check for local paths. That check also joined the values of a repeated flag.

**Fix.** The value is a location, and each value of a repeated flag is checked by itself.

**Test.** `TestCompleteBackupIsALocation`.

**Cost.** None.
