// Package memory is the memory budget of a node, from which its caches, queues and
// admission limits take their sizes. docs/operations/deployment.md has the minimums.
//
// Go's collector gets a limit of 85% of the budget, less 32 MiB for the binary, unless GOMEMLIMIT
// is set. A worker leaves at least 192 MiB in place of those 15%. Most shares stop growing at 4
// GiB. The exceptions are a store's engine (a half), its notifications (an eighth) and its
// prefetched cells (a 64th). A shard's leader enforces the notifications' share for its followers
// too, so all stores need equal budgets.
//
// A store's reads learn their size only while they run, and charge a Pool as they allocate.
//
// Some memory has no share: a store's file indexes, small locks, state for each shard and caches of
// recent commits, and a coordinator's shard map and connections.
package memory
