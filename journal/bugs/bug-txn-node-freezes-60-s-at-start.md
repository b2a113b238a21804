# About one node start in 10,000 freezes for a minute

**Who found it:** a model testing transactions under restarts.

**How it showed:** a node with `--exit-on-stdin-close` logged nothing for 60 s. The dumps showed a read of stdin, and the main goroutine in `stopTheWorld`.

**Cause:** by Go 1.26's source, a stop of the world can miss a goroutine that is entering a system call. `sysmon` takes its processor, but sleeps for 60 s while the process has no timer. The read of stdin never returns by itself.

**Fix:** a pipe or socket on stdin is read through Go's poller.

**Test:** `TestInheritedPipeIsReadThroughPoller` checks that the read does not block in the kernel. The race itself cannot be forced.

**Cost:** that pipe becomes non-blocking, also for another process that shares its read end. A terminal is left as it is.
