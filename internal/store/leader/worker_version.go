package leader

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// IsWorkerOutdated reports whether a worker that reports maxVersion must not run observer.
func (s *Set) IsWorkerOutdated(observer string, maxVersion uint32) bool {
	return s.WorkerRequirements.IsWorkerOutdated(observer, maxVersion, s.GetClusterVersion())
}

// checkWorkerVersion refuses the run of an outdated worker, which may have claimed its rows before the
// cluster version rose. It follows AdmitCall, since a new leader learns that version with its first
// timestamp. request is nil or has valid rows.
func (s *Set) checkWorkerVersion(request *pb.PrewriteRequest) error {
	for _, observer := range request.GetDrainedObservers() {
		if !s.IsWorkerOutdated(observer, request.MaxClusterVersion) {
			continue
		}
		rows, err := rowcodec.DecodeRows(request)
		if err != nil {
			return err
		}
		if requirement := s.WorkerRequirements[observer]; setsAllColumns(rows, requirement) {
			// With this code, the worker releases the rows, and they do not count toward quarantine.
			return pb.NewFailure(pb.Failure_OVERLOADED, "observer %q needs a worker that supports cluster version %d; upgrade this program", observer, requirement.MinVersion)
		}
	}
	return nil
}

func setsAllColumns(rows rowcodec.Batch, requirement migration.WorkerRequirement) bool {
	tablePrefix := rowcodec.EncodeRowKey(requirement.Table, "")
	for row, mutations := range rows.All() {
		columnCount := 0
		for mutation := range mutations.All() {
			if mutation.WritesCell() && mutation.Operation != rowcodec.OperationDelete && slices.Contains(requirement.Columns, string(mutation.Column)) {
				columnCount++
			}
		}
		if columnCount == len(requirement.Columns) && bytes.HasPrefix(row, tablePrefix) {
			return true
		}
	}
	return false
}
