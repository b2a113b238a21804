package leader

import (
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// checkReadRestrictions refuses a restricted read that has arrived after the coordinators finalized its version.
func (s *Set) checkReadRestrictions(c Call, request *pb.ReadRequest) error {
	for _, restriction := range s.ReadRestrictions {
		if migration.ResolveClusterVersion(request.MaxClusterVersion) >= restriction.MinVersion || !matchesRestriction(c, request, restriction) {
			continue
		}
		if s.GetClusterVersion() < restriction.MinVersion && s.refreshClusterVersion(c) != nil {
			return pb.ErrPending
		}
		if version := s.GetClusterVersion(); version >= restriction.MinVersion {
			return pb.NewFailure(pb.Failure_INVALID, "the cluster has version %d, so an earlier release cannot %s; upgrade this gateway or program", version, restriction.Operations)
		}
	}
	return nil
}

// refreshClusterVersion allocates a timestamp, whose response has the current cluster version.
func (s *Set) refreshClusterVersion(c Call) error {
	c.PrepareToWait()
	ctx, cancel := s.withAllocationTimeout(c.Context)
	defer cancel()
	_, err := s.Router.AllocateTimestamp(ctx)
	return err
}

func matchesRestriction(c Call, request *pb.ReadRequest, restriction migration.ReadRestriction) bool {
	if restriction.Row != "" {
		return slices.ContainsFunc(request.Keys, func(key *pb.Cell) bool {
			table, row := rowcodec.SplitRowKey(key.Row)
			return string(table) == restriction.Table && string(row) == restriction.Row && string(key.Column) == restriction.Column
		})
	}
	table, _ := rowcodec.SplitRowKey(c.Start)
	return string(table) == restriction.Table && string(request.Column) == restriction.Column && (request.PartitionCount > 1 || !restriction.OnlyIfPartitioned)
}
