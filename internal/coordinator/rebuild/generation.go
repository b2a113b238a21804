package rebuild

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

	"github.com/cutwater/cutwater/internal/coordinator/directory"
	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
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
	errSuperseded = errors.New("a store has followed a rebuilt coordinator group; if that group runs, it has replaced this one, and this data directory is obsolete; " +
		"if that rebuild was discarded, keep this data directory, stop its stores or put their current directories back, and start this coordinator again")
	errNoStore = status.Error(codes.Unavailable, "the coordinators' leader has no heartbeat or response from any store")
)

// A StateCheck fails if a store remembers a membership or a commit that the group lacks.
type StateCheck func(*pb.CoordinatorGroup, *pb.CoordinatorPosition) error

// GenerationCheck stops a leader whose group has been replaced. It is safe for concurrent use.
type GenerationCheck struct {
	term       *leadership.Term
	stores     *directory.Tracker
	checkState StateCheck
	// markCurrent closes isCurrent, once a store has shown no sign of a later group.
	isCurrent   chan struct{}
	markCurrent func()
	// answeredHeartbeatCounts has, by node ID, the last such count of a store with a later generation.
	answeredHeartbeatCounts sync.Map
}

// NewGenerationCheck returns a check that also applies checkState to each store.
func NewGenerationCheck(term *leadership.Term, stores *directory.Tracker, checkState StateCheck) *GenerationCheck {
	g := &GenerationCheck{term: term, stores: stores, checkState: checkState, isCurrent: make(chan struct{})}
	g.markCurrent = sync.OnceFunc(func() { close(g.isCurrent) })
	return g
}

// GetStoreClusterID returns the cluster ID of the stores, which only after a rebuild
// differs from that of the coordinators.
func (g *GenerationCheck) GetStoreClusterID() uint64 {
	return cmp.Or(g.term.State.GetRebuild().GetClusterId(), g.term.ClusterID)
}

// CheckStore stops the node if a store of its cluster has followed a later group, or a
// later membership of this one, or has seen a commit that it lacks.
func (g *GenerationCheck) CheckStore(storeGeneration uint64, storeGroup *pb.CoordinatorGroup, position *pb.CoordinatorPosition) error {
	if rebuild := g.term.State.GetRebuild(); storeGeneration > rebuild.GetGeneration() {
		if rebuild != nil && !rebuild.IsComplete {
			// This group allocates nothing yet, and the store's heartbeat raises its generation.
			return errRebuilding
		}
		g.term.Fail(errSuperseded)
		return leadership.ErrNotLeader
	}
	if err := g.checkState(storeGroup, position); err != nil {
		return err
	}
	g.markCurrent()
	return nil
}

// Run polls unresponsive stores until the term ends. A leader that has
// stores allocates nothing until one has answered or reported.
func (g *GenerationCheck) Run() {
	g.term.Router.UpdateDirectory(g.term.State.GetDirectory())
	g.pollUnresponsiveStores()
	if !slices.ContainsFunc(g.term.State.GetDirectory().GetStores(), func(store *pb.StoreRecord) bool { return !store.IsLost }) {
		g.markCurrent()
	}
	rpc.Repeat(g.term.Context, timing.StoreSuspectTimeout, g.pollUnresponsiveStores)
}

func (g *GenerationCheck) pollUnresponsiveStores() {
	stores := slices.DeleteFunc(slices.Clone(g.term.State.GetDirectory().GetStores()), func(store *pb.StoreRecord) bool {
		return store.IsLost || g.stores.HasRecentHeartbeat(store.NodeId)
	})
	ctx, cancel := context.WithTimeout(g.term.Context, generationCheckTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, index := range rand.Perm(len(stores))[:min(len(stores), generationCheckCount)] {
		group.Go(func() {
			request := &pb.DescribeRequest{CoordinatorGroup: g.term.State.DescribeGroup()}
			response, _ := g.term.Router.CallStore(ctx, stores[index].NodeId, &pb.Request{Body: &pb.Request_Describe{Describe: request}})
			if description := response.GetDescription(); description.GetClusterId() == g.GetStoreClusterID() {
				_ = g.CheckStore(description.Generation, description.CoordinatorGroup, description.CoordinatorPosition) // Its error is for a heartbeat's sender.
				g.exitIfLaterGroupAnswers(description)
			}
		})
	}
	group.Wait()
}

// exitIfLaterGroupAnswers stops the node if a later, finished group has answered a heartbeat of the
// store since its previous description. An unfinished rebuild may only replace groups that have stopped.
func (g *GenerationCheck) exitIfLaterGroupAnswers(description *pb.StoreDescription) {
	if description.Generation <= g.term.State.GetRebuild().GetGeneration() {
		return
	}
	previous, _ := g.answeredHeartbeatCounts.Swap(description.NodeId, description.AnsweredHeartbeatCount)
	if previousCount, exists := previous.(uint64); exists && description.AnsweredHeartbeatCount > previousCount {
		g.term.Fail(errSuperseded)
	}
}

// checkNoLaterGroupRuns polls the unresponsive stores twice, and fails if that has stopped the node.
func (g *GenerationCheck) checkNoLaterGroupRuns() error {
	g.pollUnresponsiveStores()
	if rpc.Sleep(g.term.Context, laterGroupCheckDelay) == nil {
		g.pollUnresponsiveStores()
	}
	if g.term.Context.Err() != nil {
		return leadership.ErrNotLeader
	}
	return nil
}

// waitUntilCurrent returns nil once a store has passed CheckStore.
func (g *GenerationCheck) waitUntilCurrent() error {
	select {
	case <-g.isCurrent:
	default:
		select {
		case <-g.isCurrent:
		case <-g.term.Context.Done():
		case <-time.After(generationCheckTimeout):
			return errNoStore
		}
	}
	if g.term.Context.Err() != nil {
		return leadership.ErrNotLeader
	}
	return nil
}
