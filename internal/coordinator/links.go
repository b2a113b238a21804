package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// linkFaultTTL outlasts the loss of one report.
const linkFaultTTL = 3 * timing.LinkReportInterval

// linkFaults has what the processes of the cluster have recently reported. It only informs
// operators. The zero value is empty, and it is safe for concurrent use.
type linkFaults struct {
	mutex   sync.Mutex
	reports map[linkKey]linkReport
	// sweepTime is when expired reports are next removed.
	sweepTime time.Time
}

type linkKey struct{ sourceName, address string }

type linkReport struct {
	fault  *pb.LinkFault
	expiry time.Time
}

func (f *linkFaults) recordFaults(faults []*pb.LinkFault, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.reports == nil {
		f.reports = map[linkKey]linkReport{}
	}
	if now.After(f.sweepTime) {
		f.sweepTime = now.Add(linkFaultTTL)
		maps.DeleteFunc(f.reports, func(_ linkKey, report linkReport) bool { return now.After(report.expiry) })
	}
	for _, fault := range faults {
		f.reports[linkKey{fault.SourceName, fault.Address}] = linkReport{fault, now.Add(linkFaultTTL)}
	}
}

// listFaults returns the current faults by address and source.
func (f *linkFaults) listFaults(now time.Time) (faults []*pb.LinkFault) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, report := range f.reports {
		if !now.After(report.expiry) {
			faults = append(faults, report.fault)
		}
	}
	slices.SortFunc(faults, func(first, second *pb.LinkFault) int {
		return cmp.Or(cmp.Compare(first.Address, second.Address), cmp.Compare(first.SourceName, second.SourceName))
	})
	return faults
}
