package coordinator

import (
	"errors"
)

// CheckDataLossIsAccepted fails, and says what may be lost, if LostPeers is set without AcceptsDataLoss.
func (c *Config) CheckDataLossIsAccepted() error {
	if c.AcceptsDataLoss || len(c.LostPeers) == 0 {
		return nil
	}
	return errors.New("--declare-lost requires --accept-data-loss: if this data directory is an old copy, or another " +
		"copy of it starts later, the group drops the commits that only the missing coordinators hold; it also starts " +
		"a new timeline, which rejects earlier snapshots and cursors")
}
