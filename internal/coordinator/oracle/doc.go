// Package oracle allocates timestamps, starts timelines and chooses the relays of timestamp requests.
//
// Timestamps stay below a ceiling that the coordinators have committed, and below a limit that a
// majority of some shard's stores has on disk. While either cannot be raised in time, timestamps
// count on without following the clock.
//
// The coordinators' copy may be older than the stores' directories. So the group commits each limit
// before it requests it, a store writes the limit together with the group's log position, and a
// leader that lacks that position exits. After a possible rollback, the new timeline starts above
// the last requested limit. Its timestamps are then up to 15 s ahead of the clock. No timeout
// depends on them.
package oracle
