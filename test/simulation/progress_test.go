package simulation

import (
	"context"

	"github.com/cutwater/cutwater/client"
)

// requireRepair checks the progress of a cluster whose faults have all been healed.
func (s *simulation) requireRepair() (healedTimestamp client.Timestamp) {
	s.requireProgress("allocate a timestamp", func(ctx context.Context) (err error) {
		healedTimestamp, err = s.storage.Client.AllocateTimestamp(ctx)
		return err
	})
	s.requireProgress("repair the stores", s.operator.CheckStoresRepaired)
	for _, p := range s.listProcesses(roleClient) {
		s.requireProgress("commit to all tables from "+p.name, func(ctx context.Context) error { return p.storage.CommitToAllTables(ctx) })
	}
	return healedTimestamp
}
