# Damage in the log of a running store caused a panic

**Found by** a model testing storage. The store exited with code 2 and a stack trace.

**Cause.** Raft panics on any error of `Storage.Entries` but a compacted range.

**Fix.** The storage unwinds Raft's stack with a panic of its own type. The event loop recovers only that type, fails the node, and detaches the group, so that the shutdown is orderly. Returning `ErrCompacted` instead would not do: Raft panics on that too when it reads committed entries.

**Test.** `TestFailedLogReadFailsNodeWithoutPanic`.

**Cost.** One deferred call for each step of the event loop.
