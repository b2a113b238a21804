package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/restart"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/process/monitor"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	recoveryWaitPollInterval = time.Second
	// recoveryWaitLogInterval keeps a wait among the last lines of a log.
	recoveryWaitLogInterval = 30 * time.Second
)

// openRestartRecord does not fail: a node without a record only has to recover at each start.
// config is the one that Run was given.
func (n *Node) openRestartRecord(config Config) *restart.Record {
	if n.identity.Load().Role == "store" {
		// Its replicas take their bounds from the commit registry at every start.
		return &restart.Record{}
	}
	var record *restart.Record
	var err error
	if config.RuntimeFS != nil {
		record, err = restart.Open(config.RuntimeFS, fmt.Sprintf("%016x", n.GetID()), n.Logger)
	} else if config.FS == nil || vfs.Root(config.FS) == vfs.Default {
		var directory string
		if directory, err = restart.PrepareDirectory(n.GetID(), n.DataDirectory); err == nil {
			record, err = restart.Open(vfs.Default, directory, n.Logger)
		}
	}
	if err != nil {
		n.Logger.Warn("the node keeps no restart record, so its next start waits for peers that are down; RUNTIME_DIRECTORY selects a tmpfs for one", "error", err)
	}
	return cmp.Or(record, &restart.Record{})
}

// OpenLog opens a log in the data directory, whose tail RestartRecord then tracks.
func (n *Node) OpenLog(kind restart.LogKind, path string) (*raftlog.Log, error) {
	recordTail, isChecked := n.RestartRecord.TrackLog(kind), false
	return raftlog.Open(n.FS, path, raftlog.WithRelocationCheck(n.Disk.HasRelocationSpace), raftlog.WithTailRecorder(func(tail raftlog.Tail) error {
		if !isChecked {
			isChecked = true
			// The evidence must be durable before the record replaces the tail.
			isLost, incarnation := true, uint64(0)
			if !tail.IsTruncated {
				isLost, incarnation = n.RestartRecord.DetectLostWrites(kind, tail)
			}
			if isLost {
				if err := n.recordLostWrites(path, lostWrites{Incarnation: incarnation}); err != nil {
					return err
				}
			}
		}
		return recordTail(tail)
	}))
}

// ResolveRestartClaim calls ResolveClaim of RestartRecord, and logs the result. Call it
// after the last OpenLog, and before NewHost.
func (n *Node) ResolveRestartClaim(witnessed ...uint64) error {
	if err := cmp.Or(n.resolveLostWrites(witnessed), n.RestartRecord.ResolveClaim(witnessed...)); err != nil {
		return err
	}
	if cause := n.RestartRecord.CheckProof(); cause == nil {
		n.Logger.Info("the data directory is current")
	} else if len(n.ListLogs()) > 0 && n.identity.Load().Role != "store" {
		n.Logger.Info("the data directory may be an old copy, so its replicas first ask their peers", "cause", cause)
	}
	return nil
}

// ListRecoveryWaits returns what ReportRecoveryWaits last found. It must not be modified.
func (n *Node) ListRecoveryWaits() []*pb.RecoveryWait {
	if waits := n.recoveryWaits.Load(); waits != nil {
		return *waits
	}
	return nil
}

// PublishWaitMetrics adds the results of listWaits to each scrape.
func (n *Node) PublishWaitMetrics(listWaits func() []*pb.RecoveryWait) {
	n.Monitor.AddSource(func(scrape monitor.Scrape) {
		for _, wait := range listWaits() {
			scrape.AddGauge("recovery_waiting_replicas", "Restarted replicas that wait until missing_node responds or remedy is applied.",
				float64(wait.ReplicaCount), "missing_node", wait.MissingNode, "remedy", wait.Remedy)
		}
	})
}

// ReportRecoveryWaits logs and publishes the silent nodes for which replicas of host wait,
// until ctx ends. describeNode returns the fields of the same names in a pb.RecoveryWait.
// Any results of listQuorumWaits, which may be nil, replace those waits, whose remedies would not help.
func (n *Node) ReportRecoveryWaits(ctx context.Context, host *multiraft.Host, describeNode func(nodeID uint64) (missingNode, remedy string), listQuorumWaits func() []*pb.RecoveryWait) {
	n.PublishWaitMetrics(n.ListRecoveryWaits)
	logTimes := map[string]time.Time{}
	for rpc.Sleep(ctx, recoveryWaitPollInterval) == nil {
		var waits []*pb.RecoveryWait
		if listQuorumWaits != nil {
			waits = listQuorumWaits()
		}
		if len(waits) == 0 {
			for nodeID, replicaCount := range host.CountWaitingReplicas() {
				wait := &pb.RecoveryWait{WaitingNode: n.Name, ReplicaCount: uint32(replicaCount)}
				wait.MissingNode, wait.Remedy = describeNode(nodeID)
				waits = append(waits, wait)
			}
		}
		for _, wait := range waits {
			if time.Since(logTimes[wait.MissingNode]) >= recoveryWaitLogInterval {
				logTimes[wait.MissingNode] = time.Now()
				n.Logger.Warn("restarted replicas wait for a node that does not answer", "missing_node", wait.MissingNode,
					"replica_count", wait.ReplicaCount, "action", pb.DescribeRemedy(wait.MissingNode, wait.Remedy))
			}
		}
		slices.SortFunc(waits, func(first, second *pb.RecoveryWait) int { return cmp.Compare(first.MissingNode, second.MissingNode) })
		waits = slices.CompactFunc(waits, func(first, second *pb.RecoveryWait) bool { return first.MissingNode == second.MissingNode })
		n.recoveryWaits.Store(&waits)
	}
}
