# Some empty, zero and repeated arguments selected a default

**Found by** a model testing the commands.

**Symptom.** `--token-file ""` used the token of the environment, `--snapshot 0` read a recent snapshot, and `backup prune` ignored the first of two `--input-dir`.

**Cause.** The checks omitted subcommands, and many flags.

**Fix.** The checks cover subcommands. Every flag was tried with an empty and a zero value, and those for which that selects a default are rejected. An empty `--cursor`, `--after`, `--start`, `--tls-dir` or `--output` keeps its documented meaning.

**Tests.** `TestArgumentsThatWouldBeMisreadAreRejected`.
