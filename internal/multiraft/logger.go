package multiraft

import (
	"log/slog"

	"go.etcd.io/raft/v3"
)

// newRaftLogger writes the library's account of each election at debug level.
// The library reports broken invariants by panicking.
func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
}
