package leader

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

// A leader that starts a View must not choose a timestamp below a takedown that has returned. A quorum's
// confirmation excludes a successor, and needs no coordinator. But a leader or a follower may have resumed from a
// VM snapshot, which only the coordinators can reveal. A resumed process has lost its connections, so the stable
// timestamp must also be from an update that began after the streams of the client and of the peers had opened.
// The times only order events of this process.

var errViewNeedsCoordinators = pb.NewFailure(pb.Failure_PENDING,
	"after a new connection, the store needs the coordinators to confirm that it has not been rolled back; start a quorum of them")

// confirmViewStart precedes the choice of a View's timestamp.
func (c readCall) confirmViewStart() error {
	l := c.leader
	if l.Replica.Group.ConfirmQuorum(l.Term) != nil {
		return pb.ErrWrongStore
	}
	if l.reads.hasUpdateSince(c.StreamOpenTime) && l.reads.hasUpdateSince(l.Replica.Group.GetLastPeerStreamOpen()) {
		return nil
	}
	c.PrepareToWait()
	ctx, cancel := context.WithDeadline(c.Context, c.Deadline)
	defer cancel()
	startTime := time.Now()
	timestamp, err := l.set.Router.AllocateTimestamp(ctx)
	if err != nil {
		return errViewNeedsCoordinators
	}
	if err := l.ConfirmLeadership(); err != nil {
		return err
	}
	l.stableUpdateCount.Add(1)
	l.AdvanceStableTimestamp(timestamp, true)
	l.reads.recordUpdateStart(startTime)
	return nil
}

func (r *readState) hasUpdateSince(openTime time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.lastUpdateStart.Before(openTime)
}

func (r *readState) recordUpdateStart(startTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if startTime.After(r.lastUpdateStart) {
		r.lastUpdateStart = startTime
	}
}
