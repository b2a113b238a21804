# Observers that write each other's columns deadlocked

**Found by** a model fixing [the deadlock of an observer with itself](bug-txn-block-and-ingest-deadlock-index.md).

**Symptom.** Once the backlogs of two observers with `ThrottlesWrites` were full, neither processed another row, unless one had the other in `Upstream`.

**Cause.** Each backlog refused the runs that would drain the other. A single shard cannot tell that cycle from a chain, in which the refusal is the intended backpressure.

**Fix.** Deadlock detection by edge chasing. A shard that refuses a run records the observers that the run drains, and names them in later claims of the full queue. The runs of those claims count as draining them too. In a cycle the names come around to a run that one of them refuses, which is then exempt. In a chain they name only earlier observers, whose columns the run does not write. The names are soft state, which a new leader learns from the next refusal.

Exempting all runs was rejected, because a chain would lose its backpressure. Exempting by the order of names would lose it in half of all chains.

**Tests.** `TestFullBacklogsOfUndeclaredCycleDrain`, with two and four observers. `TestFullBacklogStillThrottlesChainOfObservers` shows that backpressure remains.

**Cost.** A field in a claim, which is empty until a run was refused. As with a declared cycle, `--max-backlog` does not bound a cycle that notifies more rows than it processes.
