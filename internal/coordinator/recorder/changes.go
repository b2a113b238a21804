package recorder

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/proto/pb"
)

// stateLive is the pb.Event.State of a healthy store or coordinator.
const stateLive = "live"

// nodeKey has one of its fields. A replacement continues the states of its predecessor.
type nodeKey struct{ storeName, coordinatorAddress string }

type nodeState struct {
	state string
	// processID is zero until the node has reported in this term.
	processID uint64
}

// changeTracker derives events from the differences between consecutive statuses.
type changeTracker struct {
	nodes      map[nodeKey]nodeState
	storeNames map[uint64]string
	// isWorkerRunning has, by name, the workers that were listed in this term.
	isWorkerRunning map[string]bool
	// shards has the descriptors of the last status by ID, and is nil before the first.
	shards map[uint64]*pb.ShardDescriptor
	// leaderTerms has the last reported term of each of those.
	leaderTerms map[uint64]uint64
}

// newChangeTracker continues from the node states that earlier leaders have recorded in history, and
// from the terms that they have granted.
func newChangeTracker(history []*pb.Event, commits map[uint64]*pb.ShardCommit) *changeTracker {
	t := &changeTracker{nodes: map[nodeKey]nodeState{}, storeNames: map[uint64]string{}, isWorkerRunning: map[string]bool{}, leaderTerms: map[uint64]uint64{}}
	for _, event := range history {
		if event.Kind == pb.EventKindNodeState {
			t.nodes[nodeKey{event.StoreName, event.CoordinatorAddress}] = nodeState{state: event.State}
		}
	}
	for shardID, commit := range commits {
		t.leaderTerms[shardID] = commit.GrantedTerm
	}
	return t
}

// observeCluster returns events without an ID or a time.
func (t *changeTracker) observeCluster(cluster *pb.ClusterStatus) []*pb.Event {
	return slices.Concat(t.observeCoordinators(cluster.Coordinators), t.observeStores(cluster.Stores), t.observeWorkers(cluster.Workers), t.observeLeaders(cluster.Shards), t.observeShards(cluster.Shards))
}

func (t *changeTracker) observeCoordinators(coordinators []*pb.CoordinatorStatus) (events []*pb.Event) {
	for _, coordinator := range coordinators {
		state := coordinator.State
		if coordinator.StallCause != "" {
			state = "stalled"
		} else if coordinator.DiskWarning != "" {
			state = "disk_full"
		} else if state == "leader" || state == "follower" {
			state = stateLive
		}
		events = append(events, t.observeNode(nodeKey{coordinatorAddress: coordinator.GetName()}, state, coordinator.StallCause, coordinator.Usage)...)
	}
	return events
}

func (t *changeTracker) observeStores(stores []*pb.StoreStatus) (events []*pb.Event) {
	storesByName := map[string]*pb.StoreStatus{}
	for _, store := range stores {
		t.storeNames[store.Store.NodeId] = store.Store.Name
		if storesByName[store.Store.Name] == nil || store.State != "lost" {
			storesByName[store.Store.Name] = store
		}
	}
	for _, name := range slices.Sorted(maps.Keys(storesByName)) {
		store := storesByName[name]
		state, cause := store.State, ""
		switch level := store.Disk.GetLevel(); {
		case state != stateLive:
		case level != pb.DiskStatus_OK:
			state = "disk_" + strings.ToLower(level.String())
		case store.StallCause != "":
			state, cause = "stalled", store.StallCause
		case store.SlowCause != "":
			state, cause = "slow", store.SlowCause
		}
		events = append(events, t.observeNode(nodeKey{storeName: name}, state, cause, store.Usage)...)
	}
	return events
}

// observeWorkers returns an event for each worker whose lease has ended, and for each of those that has returned.
func (t *changeTracker) observeWorkers(workers []*pb.WorkerStatus) (events []*pb.Event) {
	isListed := map[string]bool{}
	for _, worker := range workers {
		isListed[worker.Name] = true
	}
	for _, name := range slices.Sorted(maps.Keys(t.isWorkerRunning)) {
		if isListed[name] == t.isWorkerRunning[name] {
			continue
		}
		state := "down"
		if t.isWorkerRunning[name] = isListed[name]; isListed[name] {
			state = stateLive
		}
		events = append(events, &pb.Event{Kind: pb.EventKindNodeState, State: state, Message: fmt.Sprintf("worker %.200s is %s", name, state)})
	}
	maps.Copy(t.isWorkerRunning, isListed)
	return events
}

// observeNode returns one event if the node has changed its state or restarted, and otherwise none.
func (t *changeTracker) observeNode(key nodeKey, state, cause string, usage *pb.ProcessUsage) []*pb.Event {
	previous := t.nodes[key]
	t.nodes[key] = nodeState{state, usage.GetProcessId()}
	hasRestarted := previous.processID != 0 && usage != nil && previous.processID != usage.ProcessId
	if state == previous.state && !hasRestarted {
		return nil
	}
	message := cmp.Or(key.storeName, "coordinator "+key.coordinatorAddress) + " is " + state
	if hasRestarted {
		message += " after a restart with release " + usage.Build.GetRelease()
	}
	if cause != "" {
		message += ": " + cause
	}
	return []*pb.Event{{Kind: pb.EventKindNodeState, StoreName: key.storeName, CoordinatorAddress: key.coordinatorAddress, State: state, Message: message}}
}

// observeLeaders returns one event for each store that has won elections. It must precede observeShards.
func (t *changeTracker) observeLeaders(shards []*pb.ShardStatus) (events []*pb.Event) {
	shardIDsByStore := map[string][]string{}
	for _, status := range shards {
		if status.LeaderNodeId == 0 {
			continue
		}
		shardID := status.Report.Shard.Id
		previousTerm, isKnown := t.leaderTerms[shardID]
		t.leaderTerms[shardID] = status.Report.Term
		if isKnown && previousTerm != status.Report.Term {
			name := t.getStoreName(status.LeaderNodeId)
			shardIDsByStore[name] = append(shardIDsByStore[name], strconv.FormatUint(shardID, 10))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(shardIDsByStore)) {
		events = append(events, &pb.Event{Kind: pb.EventKindElection, StoreName: name, Message: name + " leads shard " + strings.Join(shardIDsByStore[name], ", ")})
	}
	return events
}

func (t *changeTracker) observeShards(statuses []*pb.ShardStatus) (events []*pb.Event) {
	addEvent := func(kind string, shardID uint64, text string) {
		events = append(events, &pb.Event{Kind: kind, ShardId: shardID, Message: fmt.Sprintf("shard %d %s", shardID, text)})
	}
	current := make(map[uint64]*pb.ShardDescriptor, len(statuses))
	for _, status := range statuses {
		shard := status.Report.Shard
		current[shard.Id] = shard
		switch previous := t.shards[shard.Id]; {
		case len(t.shards) == 0:
		case previous == nil:
			addEvent(pb.EventKindSplit, shard.Id, fmt.Sprintf("was split off at %.100s", pb.FormatRowKey(shard.Start)))
		case !slices.Equal(listVoterIDs(previous), listVoterIDs(shard)):
			addEvent(pb.EventKindMove, shard.Id, fmt.Sprintf("moved from %s to %s", t.formatVoters(previous), t.formatVoters(shard)))
		}
	}
	for _, shardID := range slices.Sorted(maps.Keys(t.shards)) {
		if current[shardID] == nil {
			addEvent(pb.EventKindMerge, shardID, "was merged into another shard")
			delete(t.leaderTerms, shardID)
		}
	}
	t.shards = current
	return events
}

// listVoterIDs omits the outgoing voters, so that a replacement is one event.
func listVoterIDs(shard *pb.ShardDescriptor) (nodeIDs []uint64) {
	for _, member := range shard.Membership.Members {
		if !member.IsLearner && !member.IsOutgoing {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return nodeIDs
}

func (t *changeTracker) formatVoters(shard *pb.ShardDescriptor) string {
	var names []string
	for _, nodeID := range listVoterIDs(shard) {
		names = append(names, t.getStoreName(nodeID))
	}
	slices.Sort(names)
	return strings.Join(names, ", ")
}

func (t *changeTracker) getStoreName(nodeID uint64) string {
	return cmp.Or(t.storeNames[nodeID], metadata.FormatNodeID(nodeID))
}
