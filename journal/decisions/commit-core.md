# The commit rules without I/O

## The problem

`store/decide.go` and `prewrite.go` mixed the rules with the clock, latches, a mutex, the engine and the reply. Two errors carried control flow: `errMustWait` made a request start over on a goroutine of its own, and `errSubmitted` said that someone else would answer. A rule could be tested only through a cluster, and the one-round write was about to add a third copy of that pattern.

## Options

| Option | Verdict |
|---|---|
| One `Step(message)` and `Ready()`, as in etcd's Raft | Not built. Every request would pass through a queue and one goroutine, and hashing a lock of 10,000 cells would delay the small requests behind it. |
| Functions that take callbacks for the engine and for waiting | Not built. The caller's mutex would have to be released inside the callbacks, so the rules would still have to reason about it. |
| **An operation that returns its next step** | Kept. The caller holds its mutex for one `Advance`, and carries out the step without it. |

A small write now moves to a goroutine of its own at its first step that can block, and continues there. A get that has to wait hands the gets behind it to a new goroutine. Neither runs twice, and both errors are gone.

The retry queue had a timer for each cell. It now has a deadline, and one goroutine for each shard looks at the deadlines every 5 ms while any queue exists.

## A wrong guess

The first invariant check said that nothing commits at or below the stable timestamp. A late duplicate of a prewrite that only adds to counters is admitted, and its release writes the same keys again below it. The check covers locks that write a cell.
