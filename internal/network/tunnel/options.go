package tunnel

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/process/monitor"
	"github.com/cutwater/cutwater/proto/pb"
)

// option configures the Table that is made from a list of dial options.
type option struct {
	grpc.DialOption
	configure func(*Table)
}

// WithDialer replaces TCP as the transport of direct connections. grpc.WithContextDialer
// does so too, but bypasses the Table.
func WithDialer(dial func(ctx context.Context, address string) (net.Conn, error)) grpc.DialOption {
	return option{grpc.WithContextDialer(dial), func(t *Table) { t.dialDirect = dial }}
}

// WithReporting makes a Table report its faults to logger and m, which may be nil.
// name, unless empty, identifies the process in the cluster's status. m follows the last
// table that was made with the option.
func WithReporting(name string, logger *slog.Logger, m *monitor.Monitor) grpc.DialOption {
	var current atomic.Pointer[Table]
	current.Store(&Table{})
	m.AddSource(func(scrape monitor.Scrape) { current.Load().readMetrics(scrape) })
	m.AddWarnings(func() []string { return current.Load().describeFaults() })
	return option{grpc.EmptyDialOption{}, func(t *Table) {
		t.name, t.logger = cmp.Or(name, t.name), logger
		current.Store(t)
	}}
}

func (t *Table) readMetrics(scrape monitor.Scrape) {
	faults := t.ListFaults()
	scrape.AddGauge("link_faults", "Nodes that this process reaches only through a peer, late, or not at all.", float64(len(faults)))
	for _, fault := range faults {
		scrape.AddGauge("link_fault", "1 for each rerouted, delayed or unreachable node.", 1, "address", fault.Address, "state", fault.GetState())
	}
	scrape.AddFlag("node_isolated", "Whether every coordinator is unreachable.", t.isIsolated(faults))
}

func (t *Table) isIsolated(faults []*pb.LinkFault) bool {
	members := t.members.Load()
	if members == nil || len(members.Coordinators) == 0 {
		return false
	}
	for _, address := range members.Coordinators {
		if !slices.ContainsFunc(faults, func(fault *pb.LinkFault) bool {
			return fault.Address == address && fault.PeerAddress == directPath && !fault.IsDelayed
		}) {
			return false
		}
	}
	return true
}

func (t *Table) describeFaults() (warnings []string) {
	for _, fault := range t.ListFaults() {
		switch {
		case fault.PeerAddress != directPath:
			warnings = append(warnings, "the link to "+fault.Address+" is cut, and rerouted through "+fault.PeerAddress)
		case fault.IsDelayed:
			warnings = append(warnings, "the link to "+fault.Address+" is delayed: a probe takes "+probeTimeout.String()+" or more")
		default:
			warnings = append(warnings, "the node at "+fault.Address+" is unreachable")
		}
	}
	return warnings
}
