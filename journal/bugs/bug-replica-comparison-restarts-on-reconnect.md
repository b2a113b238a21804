# `verify --replicas` did not outlast broken connections

**Found by** a model reading the code.

**How it showed.** In a test, one broken connection for each checksum failed the comparison.

**Cause.** Each failure started a new checksum of the whole shard, three times at most. A store also forgot a job 10 minutes after its start, even if that was still running.

**Fix.** The client asks again for the same checksum, the store answers PENDING while it hashes, and a job is kept until 10 minutes after its end.

**Test.** `TestComparisonSurvivesBrokenConnections`, `TestChecksumJobIsKeptWhileItRuns`.

**Cost.** A comparison with a stopped store fails 6 s later.
