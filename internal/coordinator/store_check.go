package coordinator

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/coordinator/membership"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// The stores remember the newest state of the coordinators that they have seen. A leader on an old copy may get no
// heartbeat from which to learn that, so it also asks, and allocates no timestamp until one store agrees with it.

const (
	storeCheckTimeout = 500 * time.Millisecond
	// storeCheckCount bounds the stores that one check asks.
	storeCheckCount = 5
)

var (
	errSuperseded = errors.New("a running store follows a rebuilt group of coordinators, " +
		"so this data directory is obsolete")
	errNoStore = status.Error(codes.Unavailable, "the coordinators' leader has no heartbeat or response from any store")
)

// checkStoreMemory stops the node if a running store of its cluster has followed a later generation or
// membership of the coordinators, or has seen a commit that they lack.
func (c *coordinator) checkStoreMemory(l *leader, memory *pb.StoreDescription) error {
	if memory.Generation > l.term.State.GetRebuild().GetGeneration() {
		l.term.Fail(errSuperseded)
		return leadership.ErrNotLeader
	}
	if err := membership.CheckReportedGroup(l.term, memory.CoordinatorGroup); err != nil {
		return err
	}
	if err := c.checkReportedPosition(l.term, memory.CoordinatorPosition); err != nil {
		return err
	}
	l.markCurrent()
	return nil
}

// runStoreChecks polls unresponsive stores until the term ends.
func (c *coordinator) runStoreChecks(l *leader) {
	l.term.Router.UpdateDirectory(l.term.State.GetDirectory())
	c.pollUnresponsiveStores(l)
	stores := l.term.State.GetDirectory().GetStores()
	if !slices.ContainsFunc(stores, func(store *pb.StoreRecord) bool { return !store.IsLost }) {
		l.markCurrent()
	}
	rpc.Repeat(l.term.Context, timing.StoreSuspectTimeout, func() { c.pollUnresponsiveStores(l) })
}

func (c *coordinator) pollUnresponsiveStores(l *leader) {
	stores := slices.DeleteFunc(slices.Clone(l.term.State.GetDirectory().GetStores()), func(store *pb.StoreRecord) bool {
		return store.IsLost || l.stores.HasRecentHeartbeat(store.NodeId)
	})
	ctx, cancel := context.WithTimeout(l.term.Context, storeCheckTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, index := range rand.Perm(len(stores))[:min(len(stores), storeCheckCount)] {
		calls.Go(func() {
			group := l.term.State.DescribeGroup()
			request := &pb.Request{Body: &pb.Request_Describe{Describe: &pb.DescribeRequest{CoordinatorGroup: group}}}
			response, _ := l.term.Router.CallStore(ctx, stores[index].NodeId, request)
			if description := response.GetDescription(); description != nil && description.ClusterId == group.ClusterId {
				_ = c.checkStoreMemory(l, description) // Its error is for the sender of a heartbeat.
			}
		})
	}
	calls.Wait()
}

// waitUntilServing returns nil once the leader may allocate timestamps.
func (l *leader) waitUntilServing() error {
	if l.term.State.IsRecovering() {
		return errRecovering
	}
	select {
	case <-l.isCurrent:
	default:
		select {
		case <-l.isCurrent:
		case <-l.term.Context.Done():
		case <-time.After(storeCheckTimeout):
			return errNoStore
		}
	}
	if l.term.Context.Err() != nil {
		return leadership.ErrNotLeader
	}
	return nil
}
