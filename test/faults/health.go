package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/faults/history"
)

const (
	checkReplicas = "replicas"

	pollInterval = 100 * time.Millisecond
	// attemptTimeout bounds one attempt of retryUntilSuccess.
	attemptTimeout = 20 * time.Second
	// progressTimeout is the time that each step has once all faults are healed.
	progressTimeout = time.Minute
)

// retryUntilSuccess returns nil once attempt does, or its last errors when ctx ends.
func retryUntilSuccess(ctx context.Context, attempt func(context.Context) error) error {
	var previous error
	for {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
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

// withProgressTimeout returns a context that ends progressTimeout after the
// healing of all faults, or after the call if that is later.
func (r *run) withProgressTimeout() (context.Context, context.CancelFunc) {
	remaining := max(time.Until(r.startTime.Add(r.duration)), 0)
	return context.WithTimeout(r.ctx, remaining+progressTimeout)
}

func (r *run) waitForProgress(step string, attempt func(context.Context) error) error {
	ctx, cancel := r.withProgressTimeout()
	defer cancel()
	if err := retryUntilSuccess(ctx, attempt); err != nil {
		return fmt.Errorf("no progress in step %q: %w", step, err)
	}
	r.logger.Info("step finished", "step", step)
	return nil
}

func (r *run) getClusterStatus(ctx context.Context) (*pb.ClusterStatus, error) {
	status, err := routing.CallCoordinator(ctx, r.router, pb.CoordinatorClient.GetStatus, &pb.Empty{})
	if err == nil {
		r.lastStatus.Store(status)
	}
	return status, err
}

// getCoordinatorLeader returns the name of the last known leader.
func (r *run) getCoordinatorLeader() string {
	statuses, processes := r.lastStatus.Load().GetCoordinators(), r.cluster.listProcesses(roleCoordinator)
	for _, p := range processes {
		if slices.ContainsFunc(statuses, func(status *pb.CoordinatorStatus) bool {
			return status.State == "leader" && status.Address == p.config.Address
		}) {
			return p.config.Name
		}
	}
	return processes[0].config.Name
}

func readNodeID(p *process) (uint64, error) {
	content, err := os.ReadFile(filepath.Join(p.config.DataDirectory, "IDENTITY"))
	if err != nil {
		return 0, err
	}
	identity := &pb.NodeIdentity{}
	err = protojson.Unmarshal(content, identity)
	return identity.NodeId, err
}

// checkStoresRepaired succeeds if every shard has its full count of voters on the
// present disks, and each voter has applied a new entry. It records whether the
// replicas are identical.
func (r *run) checkStoresRepaired(ctx context.Context) error {
	if err := r.checkMemberships(ctx); err != nil {
		return err
	}
	mismatches, err := r.client.CompareReplicas(ctx)
	if err != nil {
		return err
	}
	r.recorder.Record(history.Event{Comparison: &history.Comparison{
		Check: checkReplicas, Subject: "shards whose replicas differ", Expected: "[]", Actual: fmt.Sprintf("%+v", mismatches),
	}})
	return nil
}

func (r *run) checkMemberships(ctx context.Context) error {
	status, err := r.getClusterStatus(ctx)
	if err != nil {
		return err
	}
	isPresent := map[uint64]bool{}
	for _, p := range r.cluster.listProcesses(roleStore) {
		nodeID, err := readNodeID(p)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(status.Stores, func(store *pb.StoreStatus) bool { return store.Store.NodeId == nodeID && store.State == "live" }) {
			return fmt.Errorf("%s, with node ID %x, is not live", p.config.Name, nodeID)
		}
		isPresent[nodeID] = true
	}
	for _, shardStatus := range status.Shards {
		shard := shardStatus.Report.Shard
		isLost := func(member *pb.Member) bool { return !isPresent[member.NodeId] }
		if shard.Membership.CountVoters() < r.cluster.replicaCount || slices.ContainsFunc(shard.Membership.Members, isLost) {
			return fmt.Errorf("shard %d lacks voters or has a lost member: %v", shard.Id, shard.Membership)
		}
	}
	return nil
}

// checkCoordinatorRepaired succeeds if timestamps are allocated while a coordinator
// other than the one called name is paused, for which that one has to vote.
func (r *run) checkCoordinatorRepaired(ctx context.Context, name string) error {
	others := slices.DeleteFunc(r.cluster.listProcesses(roleCoordinator), func(p *process) bool { return p.config.Name == name })
	// The repair itself may need all the others, so they run between attempts.
	if _, err := r.client.AllocateTimestamp(ctx); err != nil {
		return err
	}
	if err := rpc.Sleep(ctx, time.Second); err != nil {
		return err
	}
	others[0].sendSignal(syscall.SIGSTOP)
	defer others[0].sendSignal(syscall.SIGCONT)
	if err := waitUntilStopped(others[0].getIncarnation().command.Process.Pid); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout/2)
	defer cancel()
	_, err := r.client.AllocateTimestamp(ctx)
	return err
}

// checkUnlocked succeeds if every shard has a leader and no lock.
func (r *run) checkUnlocked(ctx context.Context) error {
	status, err := r.client.GetStatus(ctx)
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

// checkCollected succeeds if the safe point of garbage collection has reached timestamp.
func (r *run) checkCollected(ctx context.Context, timestamp uint64) error {
	status, err := r.getClusterStatus(ctx)
	if err == nil && status.SafePoint < timestamp {
		return fmt.Errorf("safe point %d is below timestamp %d", status.SafePoint, timestamp)
	}
	return err
}
