# Separating the client from the engine

## Problem

`client` imported `mvcc` and the store's notifications, so `go list -deps` of any user's program had the LSM tree, Pebble's `vfs` and `sentry-go`. The manual did not name 36 of the 53 exported methods of `Client`. Four write policies travelled in a `context.Context`, and one caller had to clear a policy that it had inherited.

## Decisions

**Shared encodings.** `internal/protocol/rowcodec` has row keys, batches and counters, and `internal/protocol/registration` the rules for observers. A batch is still the same bytes in a request, the log and a lock, so nothing is copied. `TestPublicPackagesImportNoStorageEngine` keeps the engine out.

**How `client/admin` and `internal/protocol/workerclient` reach the router.**

| Option | Result |
|---|---|
| An exported getter | Puts an internal type into the public API |
| Function variables that `client` sets in `init` | Global state, and types that are checked only at run time |
| A router of their own | Separate connections, shard map and timeline, so a gateway could not check a backup's reads against its tokens |
| **An embedded value with an unexported method** (`internal/base/sealed`) | Chosen: 10 lines, checked by the compiler, invisible to users |

**Write options** are a struct. `WithDiskReserve` and `WithBulkPriority` stay, since the manual shows them; they are merged into the options at the two entry points. A transaction that an observer starts by itself no longer inherits the pacing of its run.
