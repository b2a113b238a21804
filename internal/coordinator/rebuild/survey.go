package rebuild

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/coordinator/directory"
	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// Stores on old copies, and stores that recover-shards has barred, can look like a whole
// cluster. Any one other store may know better. So a rebuild starts with a survey of every store
// that any store names and that is not declared lost, which fills the shard registry. Until
// then no replica recovers, and no shard is salvaged.
//
// An old copy or a barred store does not name the stores that joined later, and a lost store names
// none. So only Config.GetStoreCount shows that the survey is complete.

const (
	surveyPollInterval = 100 * time.Millisecond
	// surveyCallTimeout allows for a store that is replaying its log.
	surveyCallTimeout     = 5 * time.Second
	surveyWarningInterval = 5 * time.Second
)

// surveyStores returns nil once the survey is complete, and an error if the term ends.
func (r *Rebuilder) surveyStores() error {
	for lastWarningTime := time.Now(); ; {
		waits, err := r.attemptSurvey()
		if err != nil {
			return err
		}
		if len(waits) == 0 {
			r.surveyWaits.Store(nil)
			return nil
		}
		r.surveyWaits.Store(&waits)
		if time.Since(lastWarningTime) >= surveyWarningInterval {
			lastWarningTime = time.Now()
			r.logStoreWaits(waits)
		}
		if rpc.Sleep(r.term.Context, surveyPollInterval) != nil {
			return errTermEndedInRebuild
		}
	}
}

func (r *Rebuilder) logStoreWaits(waits []*pb.RecoveryWait) {
	for _, wait := range waits {
		r.term.Logger.Warn("rebuild is waiting for a store, which may know that the running ones are barred or old copies",
			"missing_node", wait.MissingNode, "action", pb.DescribeRemedy(wait.MissingNode, wait.Remedy))
	}
}

// ListWaits returns what the rebuild lacks, and whether its survey is running.
func (r *Rebuilder) ListWaits() (waits []*pb.RecoveryWait, isSurveying bool) {
	if current := r.surveyWaits.Load(); current != nil {
		return *current, true
	}
	if overdue := r.overdueWaits.Load(); overdue != nil {
		waits = *overdue
	}
	return waits, false
}

// CheckSurveyIsComplete fails while surveyStores runs.
func (r *Rebuilder) CheckSurveyIsComplete() error {
	switch waits := r.surveyWaits.Load(); {
	case waits == nil:
		return nil
	case len(*waits) == 0:
		return errRebuilding
	default:
		return status.Errorf(codes.Unavailable, "the coordinators are rebuilding their state: %s", (*waits)[0].Describe())
	}
}

// attemptSurvey returns what the survey still lacks.
func (r *Rebuilder) attemptSurvey() (waits []*pb.RecoveryWait, err error) {
	if r.term.State.GetRebuild().GetGeneration() == 0 {
		if _, remedy := r.selectCluster(); remedy != "" {
			return []*pb.RecoveryWait{{WaitingNode: r.config.NodeName, MissingNode: pb.MissingOriginalCluster, ReplicaCount: 1, Remedy: remedy}}, nil
		}
	}
	heartbeats, descriptions := r.describeCurrentStores()
	reportedNodeIDs, hasDeferredStore := r.directory.ListReportedStores()
	dataNodeIDs, expectedCount := r.listStoresWithData(heartbeats, descriptions), r.config.GetStoreCount()
	if reportedCount := len(pb.MergeIDs(reportedNodeIDs, dataNodeIDs)); expectedCount != 0 && reportedCount >= expectedCount {
		if err := r.registerCurrentHistory(descriptions); err != nil {
			return nil, err
		}
	} else if hasDeferredStore {
		// A wait for a named store could be for a deferred one, which is running.
		return r.newStoreCountWaits(describeStoreCountRemedy(reportedCount, expectedCount, 0)), nil
	}
	r.surveyedStores.Store(&descriptions)
	if waits = r.listStoreWaits(descriptions, reportedNodeIDs); len(waits) > 0 {
		return waits, nil
	}
	shards, stores := r.term.State.Registry.ListShards(), r.term.State.GetDirectory().GetStores()
	if remedy := describeStoreCountRemedy(len(dataNodeIDs), expectedCount, len(shards)); remedy != "" {
		return r.newStoreCountWaits(remedy), nil
	}
	for _, nodeID := range listStoresThatLostSplits(descriptions) {
		waits = append(waits, r.markLostSplit(metadata.FindStore(stores, nodeID)))
	}
	return waits, nil
}

// repeatSurvey updates a complete survey for the stores that have since returned or been lost. It returns what is missing.
func (r *Rebuilder) repeatSurvey() ([]*pb.RecoveryWait, error) {
	_, descriptions := r.describeCurrentStores()
	if err := r.registerCurrentHistory(descriptions); err != nil {
		return nil, err
	}
	r.surveyedStores.Store(&descriptions)
	return r.listStoreWaits(descriptions, nil), nil
}

// describeCurrentStores returns the result of copyCurrentHeartbeats, and the answers of those stores that are not lost.
func (r *Rebuilder) describeCurrentStores() (map[uint64]directory.Heartbeat, map[uint64]*pb.StoreDescription) {
	// The heartbeats have the bars and the timestamp limits. They are read before the
	// directory, which so has every store and bar that they have reported.
	heartbeats := r.copyCurrentHeartbeats()
	stores := r.term.State.GetDirectory().GetStores()
	return heartbeats, r.describeStores(slices.DeleteFunc(slices.Collect(maps.Keys(heartbeats)), func(nodeID uint64) bool { return metadata.FindStore(stores, nodeID).GetIsLost() }))
}

// listStoreWaits has a wait for each store that is named or among otherNodeIDs, and neither described nor lost.
func (r *Rebuilder) listStoreWaits(descriptions map[uint64]*pb.StoreDescription, otherNodeIDs []uint64) (waits []*pb.RecoveryWait) {
	shards, stores := r.term.State.Registry.ListShards(), r.term.State.GetDirectory().GetStores()
	for _, nodeID := range pb.MergeIDs(listNamedStores(stores, shards, descriptions), otherNodeIDs) {
		if store := metadata.FindStore(stores, nodeID); descriptions[nodeID] == nil && !store.GetIsLost() {
			if r.isReplacedByCandidate(store) {
				// It fails while the store is running, or may be.
				_ = r.directory.RetireStore(&pb.RetireStoreRequest{Name: metadata.FormatNodeID(nodeID), IsLost: true})
			}
			waits = append(waits, r.newStoreWait(nodeID, store))
		}
	}
	return waits
}

// listStoresWithData returns the IDs of the stores that count towards Config.GetStoreCount.
func (r *Rebuilder) listStoresWithData(heartbeats map[uint64]directory.Heartbeat, descriptions map[uint64]*pb.StoreDescription) (nodeIDs []uint64) {
	for _, store := range r.term.State.GetDirectory().GetStores() {
		isFencedWithData := r.directory.HasRejectedFencedStore(store.NodeId)
		// An earlier attempt gives an empty store the cluster ID, but no timestamp limit.
		hasData := heartbeats[store.NodeId].TimestampLimit != 0 || len(descriptions[store.NodeId].GetReplicas()) > 0
		// Until the rebuild ends, exactly the stores that registered empty have HasNoPendingMove.
		if (isFencedWithData || (hasData && !store.IsLost)) && !store.HasNoPendingMove {
			nodeIDs = append(nodeIDs, store.NodeId)
		}
	}
	return nodeIDs
}

// registerCurrentHistory deletes the fenced stores from descriptions, and registers the shards of the others.
func (r *Rebuilder) registerCurrentHistory(descriptions map[uint64]*pb.StoreDescription) error {
	if err := r.directory.CompleteLineages(); err != nil {
		return err
	}
	stores := r.term.State.GetDirectory().GetStores()
	maps.DeleteFunc(descriptions, func(nodeID uint64, _ *pb.StoreDescription) bool {
		return metadata.FindStore(stores, nodeID).GetIsFenced()
	})
	return r.registerDescribedShards(descriptions)
}

func (r *Rebuilder) newStoreCountWaits(remedy string) []*pb.RecoveryWait {
	return []*pb.RecoveryWait{{WaitingNode: r.config.NodeName, MissingNode: pb.MissingUnnamedStores, ReplicaCount: 1, Remedy: remedy}}
}

// describeStoreCountRemedy returns "" if reportedCount stores are known to be all.
// expectedCount is Config.GetStoreCount.
func describeStoreCountRemedy(reportedCount, expectedCount, shardCount int) string {
	switch {
	case expectedCount == 0:
		return fmt.Sprintf("start all stores, and restart the coordinators with --rebuild-store-count N, where N counts every store that still has its data, running or not: "+
			"%d have reported, and they may not know of all others", reportedCount)
	case reportedCount < expectedCount:
		return fmt.Sprintf("start all stores, also barred ones that have exited: %d with data have reported, and --rebuild-store-count is %d; "+
			"if no other has its data and can start, restart all coordinators with the lower count", reportedCount, expectedCount)
	case shardCount == 0:
		return "start the stores: none has reported a replica; if none has its data, start a new cluster and restore a backup"
	default:
		return ""
	}
}

// listNamedStores returns, in ascending order, the ID of each store that an argument names.
func listNamedStores(stores []*pb.StoreRecord, shards []*pb.ShardDescriptor, descriptions map[uint64]*pb.StoreDescription) []uint64 {
	isNamed := map[uint64]bool{}
	for _, store := range stores {
		isNamed[store.NodeId] = true
	}
	for _, shard := range shards {
		for _, member := range shard.Membership.Members {
			isNamed[member.NodeId] = true
		}
	}
	for _, description := range descriptions {
		for _, nodeID := range description.StoreNodeIds {
			isNamed[nodeID] = true
		}
	}
	return slices.Sorted(maps.Keys(isNamed))
}

// newStoreWait describes the wait for a store, whose record may be nil. The command has the
// ID, since a running store may have its name.
func (r *Rebuilder) newStoreWait(nodeID uint64, store *pb.StoreRecord) *pb.RecoveryWait {
	wait := &pb.RecoveryWait{WaitingNode: r.config.NodeName, MissingNode: metadata.FormatNodeID(nodeID), ReplicaCount: 1, Remedy: "and if its disk is permanently lost, run: cutwater declare-lost " + metadata.FormatNodeID(nodeID)}
	if store != nil {
		wait.MissingNode = store.Name
	}
	return wait
}

// describeStores returns the answers of those of nodeIDs that answer, by ID.
func (r *Rebuilder) describeStores(nodeIDs []uint64) map[uint64]*pb.StoreDescription {
	r.term.Router.UpdateDirectory(r.term.State.GetDirectory())
	ctx, cancel := context.WithTimeout(r.term.Context, surveyCallTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	descriptions := map[uint64]*pb.StoreDescription{}
	for _, nodeID := range nodeIDs {
		calls.Go(func() {
			request := &pb.Request{Body: &pb.Request_Describe{Describe: &pb.DescribeRequest{ListsReplicas: true}}}
			if response, err := r.term.Router.PollStore(ctx, nodeID, request, surveyPollInterval); err == nil && response.Description.GetNodeId() == nodeID {
				mutex.Lock()
				defer mutex.Unlock()
				descriptions[nodeID] = response.Description
			}
		})
	}
	calls.Wait()
	return descriptions
}

// registerDescribedShards proposes the descriptors that the shard registry lacks.
func (r *Rebuilder) registerDescribedShards(descriptions map[uint64]*pb.StoreDescription) error {
	var shards []*pb.ShardDescriptor
	for _, description := range descriptions {
		for _, described := range description.Replicas {
			if r.term.State.Registry.IsNewShard(described.State.Shard) {
				shards = append(shards, described.State.Shard)
			}
		}
	}
	for len(shards) > 0 {
		count := queue.CountPrefix(shards, rpc.MaxBatchBytes, (*pb.ShardDescriptor).SizeVT)
		if err := r.term.Propose(&pb.CoordinatorCommand{RegisteredShards: shards[:count]}); err != nil {
			return err
		}
		shards = shards[count:]
	}
	return nil
}
