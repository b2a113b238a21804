package coordinator

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// Each shard of a cluster that package recovery has created starts with one replica. The oracle allocates nothing
// until every shard has a quorum of them. So an attempt that fails before then has served no client, and can be
// abandoned, and a later commit is as durable as any other.

const recoveryPollInterval = 100 * time.Millisecond

var (
	errRecovering = status.Error(codes.Unavailable,
		"the recovered cluster serves once every shard is replicated; cutwater status names what it waits for")
	errUnfinishedRebuild = errors.New("an earlier release has not finished its rebuild of the coordinators; " +
		pb.RecoveryAdvice)
)

// finishRecovery returns nil once the cluster serves, and an error if the term ends first.
func (c *coordinator) finishRecovery(l *leader) error {
	if !l.term.State.IsRecovering() {
		return nil
	}
	for c.findReplicationWait(l) != nil {
		if err := rpc.Sleep(l.term.Context, recoveryPollInterval); err != nil {
			return err
		}
	}
	// The plan knows no timestamp that the former cluster has allocated after a copy of its directories. The history
	// starts above the clock too, so that those are refused. The start is also the index ID, and so has a random part.
	start := (l.term.GetClockMilliseconds()+1)<<pb.TimestampCounterBits + rand.Uint64N(1<<pb.TimestampCounterBits)
	l.oracle.Advance(start)
	command := &pb.CoordinatorCommand{FinishesRecovery: true, HistoryStartTimestamp: start, TimestampCeiling: start}
	if err := l.term.Propose(command); err != nil {
		return err
	}
	l.term.Logger.Info("the recovered cluster serves")
	return nil
}

// findReplicationWait describes the first shard that lacks a leader, or has too few voters for a majority of
// Config.ReplicaCount. It returns nil if there is none.
func (c *coordinator) findReplicationWait(l *leader) *pb.RecoveryWait {
	for _, shard := range l.stores.ListShardStatuses(nil, math.MaxInt) {
		id, members := shard.Report.Shard.Id, shard.Report.Shard.Membership
		wait := &pb.RecoveryWait{WaitingNode: c.node.Name, MissingNode: pb.MissingRecoveredReplicas, ReplicaCount: 1}
		if shard.LeaderNodeId == 0 {
			var names []string
			for _, member := range members.Members {
				names = append(names, metadata.FindStore(l.term.State.GetDirectory().GetStores(), member.NodeId).GetName())
			}
			wait.Remedy = fmt.Sprintf("shard %d has no leader yet; start the stores %q on the directories from cutwater "+
				"recover apply or, if that is impossible, plan the recovery again without them", id, names)
			return wait
		} else if 2*members.GetVoterSetSize() <= c.config.ReplicaCount {
			wait.Remedy = fmt.Sprintf("shard %d has %d of %d replicas; start empty stores in place of the lost ones, "+
				"or restart the coordinators with a lower --replicas", id, members.GetVoterSetSize(), c.config.ReplicaCount)
			return wait
		}
	}
	return nil
}

// listReplicationWaits returns none unless the coordinator leads a cluster that is recovering.
func (c *coordinator) listReplicationWaits() []*pb.RecoveryWait {
	if l, err := c.getLeader(); err == nil && l.term.State.IsRecovering() {
		if wait := c.findReplicationWait(l); wait != nil {
			return []*pb.RecoveryWait{wait}
		}
	}
	return nil
}
