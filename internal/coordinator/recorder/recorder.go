// Package recorder derives events from what the coordinators' leader observes, and appends them to
// the event log. No request waits for it.
package recorder

import (
	"time"

	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// sampleInterval also bounds the rate of the recorder's log entries.
const sampleInterval = time.Second

// Recorder records the events of one term.
type Recorder struct {
	term *leadership.Term
	lag  lagTracker
	// initialCommits is the commit registry at the start of the term.
	initialCommits map[uint64]*pb.ShardCommit
}

// New returns the Recorder of term.
func New(term *leadership.Term) *Recorder {
	return &Recorder{term: term, initialCommits: term.State.Registry.CopyCommits()}
}

// RecordHeartbeat takes the watermarks of request. It is safe for concurrent use.
func (r *Recorder) RecordHeartbeat(request *pb.HeartbeatRequest) {
	r.lag.recordWatermarks(request, r.term.Clock(), time.Now())
}

// GetUnreportedLag returns the greatest lag of a shard that no store reports, or zero. It is safe for concurrent use.
func (r *Recorder) GetUnreportedLag() time.Duration { return r.lag.getUnreportedLag(time.Now()) }

// Run returns when the term ends. address is that of this coordinator.
func (r *Recorder) Run(address string, buildStatus func() *pb.ClusterStatus) {
	history := r.term.State.Events.Export().Events
	changes := newChangeTracker(history, r.initialCommits)
	election := &pb.Event{Kind: pb.EventKindElection, CoordinatorAddress: address, Message: "coordinator " + address + " leads"}
	r.appendLog(&pb.EventLog{Events: append(finishLagEvents(history), election)})
	rpc.Repeat(r.term.Context, sampleInterval, func() {
		if r.term.IsNew() {
			return
		}
		cluster := buildStatus()
		addition := r.lag.observeCluster(cluster, r.term.Clock(), time.Now())
		addition.Events = append(addition.Events, changes.observeCluster(cluster)...)
		r.appendLog(addition)
	})
}

// appendLog gives the events without an ID a new one, and the present time.
func (r *Recorder) appendLog(addition *pb.EventLog) {
	for _, event := range addition.Events {
		if event.Id == 0 {
			event.Id, event.TimeMs = nonce.New(), r.term.Clock().UnixMilli()
		}
	}
	if len(addition.Events)+len(addition.LagSamples) > 0 {
		// A proposal fails only with the term.
		_ = r.term.Propose(&pb.CoordinatorCommand{EventLog: addition})
	}
}
