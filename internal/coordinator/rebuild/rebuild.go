package rebuild

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/coordinator/directory"
	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// generationMargin exceeds the shard IDs and directory versions that a group uses up, in
// case the clock is behind the former group's generation.
const generationMargin = 1 << 20

// rebuildMargin is added to the greatest timestamp that the stores have seen. It covers
// the later ones of a former group of release v0.2.0, which had no timestamp limit.
const rebuildMargin = uint64(10*time.Second/time.Millisecond) << pb.TimestampCounterBits

const shardLeaderRemedy = "start all its stores; if they are lost, run cutwater recover-shards, and if they run on old copies or that finds nothing to do, " +
	"first restart each (all stores, if in doubt) with a file LOST_WRITES.accepted in its data directory"

var (
	errRebuilding         = status.Error(codes.Unavailable, "the coordinators are rebuilding their state from the stores")
	errTermEndedInRebuild = errors.New("the term ended during the rebuild")
)

// Config configures a Rebuilder.
type Config struct {
	// NodeName is this coordinator's, for messages.
	NodeName string
	// GetStoreCount returns how many stores with data the survey waits for, or zero if that is unknown.
	GetStoreCount func() int
	// GetClusterID returns the cluster that the operator has selected, or zero.
	GetClusterID func() uint64
}

// Rebuilder is one term's part in a rebuild. In a group that needs none, it is complete from the
// start. It is safe for concurrent use.
type Rebuilder struct {
	config     Config
	term       *leadership.Term
	stores     *directory.Tracker
	directory  *directory.Manager
	generation *GenerationCheck

	isComplete atomic.Bool
	// surveyWaits is what the survey lacks, and nil unless that is running.
	surveyWaits atomic.Pointer[[]*pb.RecoveryWait]
	// overdueWaits is nil unless the survey is complete, and a shard has had no leader for seconds.
	overdueWaits atomic.Pointer[[]*pb.RecoveryWait]
	// surveyedStores has the survey's descriptions by node ID. The map is replaced, never modified.
	surveyedStores atomic.Pointer[map[uint64]*pb.StoreDescription]
	// selectedStores is surveyedStores as of the last selection, and nil while that is repeated.
	selectedStores atomic.Pointer[map[uint64]*pb.StoreDescription]
	// exitMessagesByNodeID has the errors for the stores that have lost a split.
	exitMessagesByNodeID sync.Map

	mutex sync.Mutex
	// rebuildAttempts is the union of those in the heartbeats of this term.
	rebuildAttempts *pb.RebuildAttempts
	// candidates has, by node ID, the stores that have reported before the group had a cluster.
	candidates map[uint64]candidate
}

// New returns the Rebuilder of a term.
func New(term *leadership.Term, stores *directory.Tracker, manager *directory.Manager, generation *GenerationCheck, config Config) *Rebuilder {
	r := &Rebuilder{config: config, term: term, stores: stores, directory: manager, generation: generation, candidates: map[uint64]candidate{}}
	if r.isComplete.Store(!term.State.IsRebuilding()); !r.IsComplete() {
		r.surveyWaits.Store(new([]*pb.RecoveryWait))
	}
	return r
}

// IsComplete reports whether the leader has the state of the cluster.
func (r *Rebuilder) IsComplete() bool { return r.isComplete.Load() }

// WaitUntilServing returns nil once the leader may allocate timestamps.
func (r *Rebuilder) WaitUntilServing() error {
	if !r.IsComplete() {
		return errRebuilding
	}
	return r.generation.waitUntilCurrent()
}

// AdoptCluster binds a rebuilt group to the cluster that selectCluster returns. Its first store
// may have missed earlier groups, so until the rebuild ends, the generation is raised to
// generationMargin above that of any other group that a store has followed.
func (r *Rebuilder) AdoptCluster(request *pb.HeartbeatRequest) error {
	for {
		rebuild := r.term.State.GetRebuild()
		switch {
		case rebuild == nil || rebuild.IsComplete:
			return nil
		case rebuild.Generation == 0 && request.ClusterId == 0:
			return errRebuilding
		case rebuild.Generation == 0:
			r.recordCandidate(request)
			if clusterID, _ := r.selectCluster(); clusterID != request.ClusterId {
				return errRebuilding
			}
		case request.ClusterId != rebuild.ClusterId || request.Generation == rebuild.Generation || request.Generation+generationMargin <= rebuild.Generation:
			return nil
		default:
			if err := r.generation.checkNoLaterGroupRuns(); err != nil {
				return err
			}
		}
		// The random term separates two groups whose first stores had the same generation.
		generation := max(r.term.GetClockMilliseconds(), max(request.Generation, rebuild.Generation)+nonce.New()%generationMargin) + generationMargin
		raised := &pb.Rebuild{ClusterId: request.ClusterId, Generation: generation, ReplacedGeneration: rebuild.Generation}
		if err := r.term.Propose(&pb.CoordinatorCommand{Rebuild: raised}); err != nil {
			return err
		}
	}
}

// GetTimestampFloor returns a timestamp above those of the former group, by the reports so far.
// The clock only adds a chance to exceed those that stores on old copies have forgotten.
func (r *Rebuilder) GetTimestampFloor() uint64 {
	floor := max(r.stores.GetLastTimestamp()+rebuildMargin, r.term.GetClockMilliseconds()<<pb.TimestampCounterBits)
	for _, last := range r.stores.CopyHeartbeats() {
		floor = max(floor, last.TimestampLimit+1)
	}
	return floor
}

// copyCurrentHeartbeats returns those of the stores that have this group's generation, and
// whose last timestamp limit is therefore final for the former group.
func (r *Rebuilder) copyCurrentHeartbeats() map[uint64]directory.Heartbeat {
	heartbeats := r.stores.CopyHeartbeats()
	generation := r.term.State.GetRebuild().GetGeneration()
	maps.DeleteFunc(heartbeats, func(_ uint64, last directory.Heartbeat) bool { return last.Generation != generation })
	return heartbeats
}

// findUnreportedRow returns the first row for which this term lacks a leader whose shard has a quorum
// and is not outdated, and that has registered a commit.
func (r *Rebuilder) findUnreportedRow() (row []byte, exists bool) {
	heartbeats := r.copyCurrentHeartbeats()
	// The directory is read later, so it has the fences of all those heartbeats.
	stores := r.term.State.GetDirectory().GetStores()
	for _, shard := range r.stores.ListShardStatuses(nil, math.MaxInt) {
		if shard.LeaderNodeId == 0 || !bytes.Equal(shard.Report.Shard.Start, row) || !hasReportedQuorum(shard.Report.Shard.Membership, stores, heartbeats) ||
			r.term.State.Registry.IsOutdated(shard.Report.Shard) || !r.term.State.Registry.HasRegisteredCommit(shard.Report) {
			break
		}
		row = shard.Report.Shard.End
	}
	return row, !bytes.Equal(row, rowcodec.MaxRow)
}

// hasReportedQuorum reports whether a majority of the voters have heartbeats, and are not lost.
func hasReportedQuorum(membership *pb.Membership, stores []*pb.StoreRecord, heartbeats map[uint64]directory.Heartbeat) bool {
	return membership.HasQuorum(func(nodeID uint64) bool {
		_, hasReported := heartbeats[nodeID]
		return hasReported && !metadata.FindStore(stores, nodeID).GetIsLost()
	})
}

// Finish returns nil once the shard map is complete, and advanceOracle has raised the oracle above the stores.
func (r *Rebuilder) Finish(advanceOracle func(timestamp uint64)) error {
	if r.IsComplete() {
		return nil
	}
	if err := r.surveyStores(); err != nil {
		return err
	}
	if err := r.waitForLeaders(); err != nil {
		return err
	}
	if err := r.directory.ExcludeOriginalsOfReportedCopies(); err != nil {
		return err
	}
	// The floor becomes the index ID. Without the random terms, two rebuilds from one copy would share it.
	// Each attempt has its own range of offsets, above that of an earlier one whose floor only clients know.
	const maxOffsetMilliseconds = 256
	floorMilliseconds := r.GetTimestampFloor()>>pb.TimestampCounterBits + 1 + r.countEarlierAttempts()*maxOffsetMilliseconds + nonce.New()%maxOffsetMilliseconds
	floor := floorMilliseconds<<pb.TimestampCounterBits + nonce.New()%(1<<pb.TimestampCounterBits)
	rebuild := r.term.State.GetRebuild().CloneVT()
	rebuild.IsComplete, rebuild.Cutoffs = true, r.directory.ListCutoffs()
	// The former group may have recovered shards, and its record of that is gone.
	if err := r.term.Propose(&pb.CoordinatorCommand{Rebuild: rebuild, TimestampCeiling: floor, HistoryStartTimestamp: floor}); err != nil {
		return err
	}
	advanceOracle(floor)
	r.isComplete.Store(true)
	r.logLastCommits()
	r.term.Logger.Warn("coordinator state was rebuilt from the stores; declare-lost marks are gone", "generation", rebuild.Generation, "timestamp_floor", floor)
	return nil
}

// waitForLeaders follows the survey. It returns nil once the stores are selected, and findUnreportedRow finds none.
func (r *Rebuilder) waitForLeaders() error {
	const pollInterval, pollsPerWarning = 100 * time.Millisecond, 50
	if _, err := r.attemptSelection(); err != nil {
		return err
	}
	for pollCount := 1; ; pollCount++ {
		var storeWaits []*pb.RecoveryWait
		row, exists := r.findUnreportedRow()
		if !r.isSelectionCurrent() {
			var err error
			r.selectedStores.Store(nil)
			if storeWaits, err = r.repeatSurvey(); err == nil && len(storeWaits) == 0 {
				row, err = r.attemptSelection()
			}
			if err != nil {
				return err
			}
		} else if !exists {
			r.overdueWaits.Store(nil)
			return nil
		}
		if pollCount%pollsPerWarning == 0 {
			r.reportOverdueLeader(row, storeWaits)
		}
		if rpc.Sleep(r.term.Context, pollInterval) != nil {
			return errTermEndedInRebuild
		}
	}
}

func (r *Rebuilder) reportOverdueLeader(row []byte, storeWaits []*pb.RecoveryWait) {
	r.term.Logger.Warn("rebuild is waiting for the leader of a shard; "+shardLeaderRemedy, "row", pb.FormatRowKey(row), "store_count", len(r.term.State.GetDirectory().GetStores()))
	r.logStoreWaits(storeWaits)
	r.overdueWaits.Store(new(append(storeWaits, &pb.RecoveryWait{WaitingNode: r.config.NodeName, MissingNode: pb.MissingShardLeader, ReplicaCount: 1, Remedy: shardLeaderRemedy})))
	r.refreshSurveyedStores()
}

// logLastCommits names, for each shard, the time after which the rebuild may have dropped commits.
func (r *Rebuilder) logLastCommits() {
	lastTimestamps := map[uint64]uint64{}
	for _, description := range *r.surveyedStores.Load() {
		for _, described := range description.Replicas {
			lastTimestamps[described.State.Shard.Id] = max(lastTimestamps[described.State.Shard.Id], described.State.MaxTimestamp)
		}
	}
	for _, shard := range r.term.State.ListShards(nil, math.MaxInt) {
		lastCommitTime := time.UnixMilli(int64(lastTimestamps[shard.Id] >> pb.TimestampCounterBits)).UTC()
		r.term.Logger.Info("rebuild continues from a shard's last applied commit", "shard", shard.Id, "start", pb.FormatRowKey(shard.Start), "last_commit", lastCommitTime)
	}
}
