// Package operator observes and reshapes a cluster under test from outside: it checks
// that the cluster has repaired itself, and forces shard operations.
package operator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/faults/history"
)

const (
	// CheckReplicas is the history.Comparison.Check that CheckStoresRepaired records.
	CheckReplicas = "replicas"
	// AttemptTimeout bounds one attempt of RetryUntilSuccess.
	AttemptTimeout = 20 * time.Second

	pollInterval = 100 * time.Millisecond
)

// Operator is safe for concurrent use once its exported fields are set.
type Operator struct {
	Client       *client.Client
	Router       *routing.Router
	Recorder     *history.Recorder
	Logger       *slog.Logger
	ReplicaCount int
	// At MaxShardCount, a forced split becomes a merge.
	MaxShardCount int
	StoreNames    []string
	// ReadFile returns the content of a file in the present data directory of a store.
	ReadFile func(storeName, fileName string) ([]byte, error)

	lastStatus atomic.Pointer[pb.ClusterStatus]
}

// RetryUntilSuccess returns nil once attempt does, or its last errors when ctx ends.
func RetryUntilSuccess(ctx context.Context, attempt func(context.Context) error) error {
	var previous error
	for {
		attemptContext, cancel := context.WithTimeout(ctx, AttemptTimeout)
		err := attempt(attemptContext)
		cancel()
		if err == nil {
			return nil
		}
		if rpc.Sleep(ctx, pollInterval) != nil {
			return errors.Join(previous, err)
		}
		previous = err
	}
}

// GetStatus asks the leader of the coordinators.
func (o *Operator) GetStatus(ctx context.Context) (*pb.ClusterStatus, error) {
	status, err := routing.CallCoordinator(ctx, o.Router, pb.CoordinatorClient.GetStatus, &pb.Empty{})
	if err == nil {
		o.lastStatus.Store(status)
	}
	return status, err
}

// GetLastStatus returns the last result of GetStatus, or nil.
func (o *Operator) GetLastStatus() *pb.ClusterStatus { return o.lastStatus.Load() }

// IsCoordinatorLeader reports whether the coordinator at address led in the last status.
func (o *Operator) IsCoordinatorLeader(address string) bool {
	return slices.ContainsFunc(o.GetLastStatus().GetCoordinators(), func(status *pb.CoordinatorStatus) bool {
		return status.State == "leader" && status.Address == address
	})
}

// CheckStoresRepaired succeeds if every shard has its full count of voters on the
// present disks, and each voter has applied a new entry. It records whether the
// replicas are identical.
func (o *Operator) CheckStoresRepaired(ctx context.Context) error {
	if err := o.checkMemberships(ctx); err != nil {
		return err
	}
	mismatches, err := admin.New(o.Client).CompareReplicas(ctx)
	if err != nil {
		return err
	}
	o.Recorder.Record(history.Event{Comparison: &history.Comparison{
		Check: CheckReplicas, Subject: "shards whose replicas differ", Expected: "[]", Actual: fmt.Sprintf("%+v", mismatches),
	}})
	return nil
}

func (o *Operator) checkMemberships(ctx context.Context) error {
	status, err := o.GetStatus(ctx)
	if err != nil {
		return err
	}
	isPresent := map[uint64]bool{}
	for _, name := range o.StoreNames {
		nodeID, err := o.readNodeID(name)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(status.Stores, func(store *pb.StoreStatus) bool { return store.Store.NodeId == nodeID && store.State == "live" }) {
			return fmt.Errorf("%s, with node ID %x, is not live", name, nodeID)
		}
		isPresent[nodeID] = true
	}
	for _, shardStatus := range status.Shards {
		shard := shardStatus.Report.Shard
		isLost := func(member *pb.Member) bool { return !isPresent[member.NodeId] }
		if shard.Membership.IsJoint() || shard.Membership.CountVoters() < o.ReplicaCount || slices.ContainsFunc(shard.Membership.Members, isLost) {
			return fmt.Errorf("shard %d is joint, lacks voters or has a lost member: %v", shard.Id, shard.Membership)
		}
	}
	return nil
}

// CheckUnlocked succeeds if every shard has a leader and no lock.
func (o *Operator) CheckUnlocked(ctx context.Context) error {
	status, err := admin.New(o.Client).GetStatus(ctx)
	if err != nil {
		return err
	}
	for _, shard := range status.Shards {
		if !shard.Available || shard.LockCount > 0 {
			return fmt.Errorf("shard %d is unavailable or locked: %+v", shard.ID, shard)
		}
	}
	return nil
}

// CheckCollected succeeds if the safe point of garbage collection has reached timestamp.
func (o *Operator) CheckCollected(ctx context.Context, timestamp uint64) error {
	status, err := o.GetStatus(ctx)
	if err == nil && status.SafePoint < timestamp {
		return fmt.Errorf("safe point %d is below timestamp %d", status.SafePoint, timestamp)
	}
	return err
}

func (o *Operator) readNodeID(storeName string) (uint64, error) {
	content, err := o.ReadFile(storeName, "IDENTITY")
	if err != nil {
		return 0, err
	}
	identity := &pb.NodeIdentity{}
	err = protojson.Unmarshal(content, identity)
	return identity.NodeId, err
}
