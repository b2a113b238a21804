package coordinator

import (
	"errors"
)

var (
	errRebuildNotAccepted = errors.New("--rebuild-from requires --accept-data-loss: the new group cannot detect stores that run on old copies, so it drops each commit " +
		"whose holders are all lost, rolled back or beyond --rebuild-store-count; it also starts a new timeline, which rejects all earlier snapshots, cursors and checkpoints")
	errLostPeersNotAccepted = errors.New("--declare-lost requires --accept-data-loss: if this data directory is an old copy, or another copy of it starts later, " +
		"the group drops the commits that only the missing coordinators hold; it also starts a new timeline, which rejects earlier snapshots and cursors")
)

// CheckDataLossIsAccepted fails, and says what may be lost, if a field needs AcceptsDataLoss.
func (c *Config) CheckDataLossIsAccepted() error {
	switch {
	case c.AcceptsDataLoss:
		return nil
	case len(c.RebuildFrom) > 0:
		return errRebuildNotAccepted
	case len(c.LostPeers) > 0:
		return errLostPeersNotAccepted
	default:
		return nil
	}
}
