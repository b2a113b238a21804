package coordinator

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/internal/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// A store remembers the generation of the newest group that it has followed. A group that
// has been replaced may get no heartbeat from which to learn that, so its leader asks.
const (
	generationCheckTimeout = 500 * time.Millisecond
	// generationCheckCount bounds the stores that one check asks.
	generationCheckCount = 5
	// laterGroupCheckDelay allows for several heartbeats of a store.
	laterGroupCheckDelay = time.Second
)

var (
	errSuperseded = errors.New("the stores follow a rebuilt coordinator group, which has replaced this one; delete this data directory")
	errNoStore    = status.Error(codes.Unavailable, "the coordinators' leader has not heard from any store")
)

// getStoreClusterID returns the cluster ID of the stores, which only after a rebuild
// differs from that of the coordinators.
func (l *leader) getStoreClusterID() uint64 {
	return cmp.Or(l.replica.getRebuild().GetClusterId(), l.GetClusterID())
}

// checkGeneration stops the node if a store of its cluster has followed a later group, or a
// later membership of this one, or has seen a commit that it lacks.
func (l *leader) checkGeneration(storeGeneration uint64, storeGroup *pb.CoordinatorGroup, position *pb.CoordinatorPosition) error {
	if rebuild := l.replica.getRebuild(); storeGeneration > rebuild.GetGeneration() {
		if rebuild != nil && !rebuild.IsComplete {
			// This group allocates nothing yet, and the store's heartbeat raises its generation.
			return errRebuilding
		}
		l.Fail(errSuperseded)
		return errNotLeader
	}
	if err := l.checkReportedGroup(storeGroup); err != nil {
		return err
	}
	if err := l.checkReportedPosition(position); err != nil {
		return err
	}
	l.markCurrent()
	return nil
}

// watchGeneration asks silent stores, at once and then periodically. A leader that has
// stores allocates nothing until one has answered or reported.
func (l *leader) watchGeneration() {
	l.router.UpdateDirectory(l.replica.getDirectory())
	l.askSilentStores()
	if !slices.ContainsFunc(l.replica.getDirectory().GetStores(), func(store *pb.StoreRecord) bool { return !store.IsLost }) {
		l.markCurrent()
	}
	rpc.Repeat(l.ctx, timing.StoreSuspectTimeout, l.askSilentStores)
}

func (l *leader) askSilentStores() {
	stores := slices.DeleteFunc(slices.Clone(l.replica.getDirectory().GetStores()), func(store *pb.StoreRecord) bool {
		return store.IsLost || l.hasRecentHeartbeat(store.NodeId)
	})
	ctx, cancel := context.WithTimeout(l.ctx, generationCheckTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, index := range rand.Perm(len(stores))[:min(len(stores), generationCheckCount)] {
		group.Go(func() {
			request := &pb.DescribeRequest{CoordinatorGroup: l.replica.describeGroup()}
			response, _ := l.router.CallStore(ctx, stores[index].NodeId, &pb.Request{Body: &pb.Request_Describe{Describe: request}})
			if description := response.GetDescription(); description.GetClusterId() == l.getStoreClusterID() {
				_ = l.checkGeneration(description.Generation, description.CoordinatorGroup, description.CoordinatorPosition) // Its error is for a heartbeat's sender.
				l.exitIfLaterGroupAnswers(description)
			}
		})
	}
	group.Wait()
}

// exitIfLaterGroupAnswers stops the node if a later, finished group has answered a heartbeat of the
// store since its previous description. An unfinished rebuild may only replace groups that have stopped.
func (l *leader) exitIfLaterGroupAnswers(description *pb.StoreDescription) {
	if description.Generation <= l.replica.getRebuild().GetGeneration() {
		return
	}
	previous, _ := l.answeredHeartbeatCounts.Swap(description.NodeId, description.AnsweredHeartbeatCount)
	if previousCount, exists := previous.(uint64); exists && description.AnsweredHeartbeatCount > previousCount {
		l.Fail(errSuperseded)
	}
}

// checkNoLaterGroupRuns asks the silent stores twice, and fails if that has stopped the node.
func (l *leader) checkNoLaterGroupRuns() error {
	l.askSilentStores()
	if rpc.Sleep(l.ctx, laterGroupCheckDelay) == nil {
		l.askSilentStores()
	}
	if l.ctx.Err() != nil {
		return errNotLeader
	}
	return nil
}

// awaitOracle returns once this leader may allocate timestamps.
func (l *leader) awaitOracle() error {
	if !l.hasState.Load() {
		return errRebuilding
	}
	select {
	case <-l.isCurrent:
	default:
		select {
		case <-l.isCurrent:
		case <-l.ctx.Done():
		case <-time.After(generationCheckTimeout):
			return errNoStore
		}
	}
	if l.ctx.Err() != nil {
		return errNotLeader
	}
	return nil
}
