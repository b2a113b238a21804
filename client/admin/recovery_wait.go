package admin

import (
	"cmp"
	"context"
	"slices"
)

// RecoveryWait reports a restarted node that cannot prove its data directory to be
// current. Its replicas take no part in their groups until a silent node answers.
type RecoveryWait struct {
	WaitingNode string `json:"waiting_node"`
	// MissingNode is the name of a store, or the comma-separated addresses at which a
	// coordinator may be.
	MissingNode  string `json:"missing_node"`
	ReplicaCount int    `json:"replica_count"`
	// Description is one line for an operator, with the command that ends the wait.
	Description string `json:"description"`
}

// ListRecoveryWaits returns the waits known to the coordinators that answer promptly, in
// the order of the waiting nodes. Unlike GetStatus, it does not need them to have a leader.
func (c *Client) ListRecoveryWaits(ctx context.Context) (waits []RecoveryWait) {
	for _, identity := range c.router.IdentifyCoordinators(ctx) {
		for _, wait := range identity.GetRecoveryWaits() {
			waits = append(waits, RecoveryWait{wait.WaitingNode, wait.MissingNode, int(wait.ReplicaCount), wait.Describe()})
		}
	}
	slices.SortStableFunc(waits, func(first, second RecoveryWait) int { return cmp.Compare(first.WaitingNode, second.WaitingNode) })
	return waits
}
