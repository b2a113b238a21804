// Package admission decides whether a store has the memory and the disk space for a request.
//
// Every write enters through Controller.Admit, and leaves through Reservation.Release. The size of a
// read is known only afterwards, so a StreamBudget admits its response instead. The package has no
// I/O and no goroutine.
//
// The quota of a Class is its space on the disks that the shards need for their quorums. The stores
// that lead shards on one disk have equal shares of it. A write
//
//   - waits while the writes in progress, their locks or the recent reservations are at their
//     limits;
//   - fails with ErrTooLargeForDisk if its transaction exceeds the quota, or one row the share;
//   - fails with ErrTooLarge if its notifications exceed their share of the memory budget;
//   - fails with ErrOverloaded if the backlog could not be indexed in the remaining space, if the
//     shard's backlog is full, or if compactions lag.
package admission
