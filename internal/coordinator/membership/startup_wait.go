package membership

import (
	"errors"
	"time"

	"github.com/cutwater/cutwater/internal/node"
)

const (
	// A wait is first logged after startupWaitLogDelay, which peers that start together do not exceed.
	startupWaitLogDelay    = 3 * time.Second
	startupWaitLogInterval = 30 * time.Second
)

// startupWait reports why one step of a coordinator's start has not ended.
type startupWait struct {
	node        *node.Node
	nextLogTime time.Time
}

func newStartupWait(n *node.Node) *startupWait {
	return &startupWait{node: n, nextLogTime: time.Now().Add(startupWaitLogDelay)}
}

// reportCause publishes cause as the node's readiness, and logs it at intervals.
func (w *startupWait) reportCause(cause string) {
	w.node.SetStartupWait(errors.New(cause))
	if time.Now().After(w.nextLogTime) {
		w.nextLogTime = time.Now().Add(startupWaitLogInterval)
		w.node.Logger.Warn("the coordinator cannot start yet", "cause", cause)
	}
}

// clearCause ends the report.
func (w *startupWait) clearCause() { w.node.SetStartupWait(nil) }
