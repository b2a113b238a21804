package importing

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// Once a quorum has staged the files, the leader waits stragglerTimeout for the other members.
	// That keeps an import from outrunning a follower that is only slower.
	stragglerTimeout  = 2 * time.Second
	stagingRetryDelay = 100 * time.Millisecond
)

// replicator commits the files of one leader.Leader, one group at a time.
type replicator struct {
	importer *Importer
	leader   *leader.Leader
	// The holder of slot owns the remaining fields.
	slot chan struct{}
	// previousIndex is that of the next pb.StagedImport.
	previousIndex uint64
	peers         map[uint64]*peer
}

// peer is the state of the staging requests to one store.
type peer struct{ isCalled, hasFailed atomic.Bool }

type stagingResult struct {
	nodeID uint64
	err    error
}

func newReplicator(importer *Importer, l *leader.Leader) *replicator {
	return &replicator{importer: importer, leader: l, slot: make(chan struct{}, 1), previousIndex: l.Replica.GetState().AppliedIndex, peers: map[uint64]*peer{}}
}

// commitFiles stages runs on a quorum, and then commits the entry that installs them.
func (r *replicator) commitFiles(imports []*pb.ImportCommand, runs table.Runs) error {
	l := r.leader
	if !queue.AcquireSlot(r.slot, l.Context.Done()) {
		return pb.ErrWrongStore
	}
	defer func() { <-r.slot }()
	staged := &pb.StagedImport{
		Shard: l.Shard, Term: l.Term, PreviousIndex: r.previousIndex, LeaderNodeId: r.importer.NodeID,
		Runs: storage.EncodeRuns(lsm.Partitions{{Runs: runs}}.BuildManifest()),
	}
	if err := r.importer.storeStagedImport(staged, runs); err != nil {
		return err
	}
	membership, err := r.stageOnQuorum(staged)
	if err != nil {
		return err
	}
	command := &pb.ImportGroupCommand{Imports: imports, Runs: staged.Runs, MembershipVersion: membership.Version}
	l.Replica.MoveMutex.Lock()
	defer l.Replica.MoveMutex.Unlock()
	if err = l.Propose(&pb.Command{Effect: &pb.Command_ImportGroup{ImportGroup: command}}); err == nil {
		r.previousIndex = l.Replica.GetState().AppliedIndex
	}
	return err
}

// stageOnQuorum returns a membership of which a quorum has staged the files. It fails only with the
// end of the leadership, so a client's retries add no further files while the followers' disks are full.
func (r *replicator) stageOnQuorum(staged *pb.StagedImport) (*pb.Membership, error) {
	hasStaged := map[uint64]bool{r.importer.NodeID: true}
	for {
		membership := r.leader.Replica.GetShard().Membership
		if r.stageOnMembers(staged, membership, hasStaged) {
			return membership, nil
		}
		if rpc.Sleep(r.leader.Context, stagingRetryDelay) != nil {
			return nil, pb.ErrWrongStore
		}
	}
}

// stageOnMembers calls each member that has neither the files nor a call in progress, and reports
// whether hasStaged then has a quorum. With a quorum it waits for no member whose last call has failed.
func (r *replicator) stageOnMembers(staged *pb.StagedImport, membership *pb.Membership, hasStaged map[uint64]bool) bool {
	results := make(chan stagingResult, len(membership.Members))
	var calledIDs []uint64
	for _, member := range membership.Members {
		if !hasStaged[member.NodeId] && r.startCall(staged, member.NodeId, results) {
			calledIDs = append(calledIDs, member.NodeId)
		}
	}
	var stragglerTimer <-chan time.Time
	for {
		hasQuorum := membership.HasQuorum(func(nodeID uint64) bool { return hasStaged[nodeID] })
		if !slices.ContainsFunc(calledIDs, func(nodeID uint64) bool { return !hasQuorum || !r.peers[nodeID].hasFailed.Load() }) {
			return hasQuorum
		}
		if hasQuorum && stragglerTimer == nil {
			stragglerTimer = time.After(stragglerTimeout)
		}
		select {
		case result := <-results:
			hasStaged[result.nodeID] = result.err == nil
			calledIDs = slices.DeleteFunc(calledIDs, func(nodeID uint64) bool { return nodeID == result.nodeID })
		case <-stragglerTimer:
			return true
		}
	}
}

// startCall reports whether it has sent staged to nodeID.
func (r *replicator) startCall(staged *pb.StagedImport, nodeID uint64, results chan<- stagingResult) bool {
	if r.peers[nodeID] == nil {
		r.peers[nodeID] = &peer{}
	}
	p := r.peers[nodeID]
	if p.isCalled.Swap(true) {
		return false
	}
	go func() {
		_, err := r.importer.Router.CallStore(r.leader.Context, nodeID, &pb.Request{Body: &pb.Request_StageImport{StageImport: staged}})
		p.hasFailed.Store(err != nil)
		p.isCalled.Store(false)
		results <- stagingResult{nodeID, err}
	}()
	return true
}
