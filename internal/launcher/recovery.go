package launcher

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	storednode "github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/internal/recovery"
	"github.com/cutwater/cutwater/proto/pb"
)

// With Config.AcceptsDataLoss, the launcher recovers a cluster that cannot serve. It writes the directories
// of all nodes beside the old ones, commits with one rename, and then exchanges them one by one.

const (
	// attemptDirectoryName has the new directories until all are complete. Each start deletes it.
	attemptDirectoryName = "recovering"
	// committedDirectoryName is its name from then on. Each start finishes the exchange.
	committedDirectoryName = "recovered"
	// formerDirectoryPrefix and the ID of the new cluster name the directory that receives the old ones.
	formerDirectoryPrefix = "before-recovery-"
)

var errRolledBack = errors.New("the data directory is an old copy or incomplete, and lacks commits; put the current " +
	"directory back, or pass --accept-data-loss to continue without them in a new timeline, which rejects all " +
	"earlier snapshots, cursors and checkpoints")

// needsRecovery reports whether the exit of a node with cause ends the start. The other stores may serve
// without one that has lost writes, so only Config.AcceptsDataLoss makes that a cause.
func (c *Cluster) needsRecovery(exited *node, cause error) bool {
	return strings.Contains(cause.Error(), pb.RecoveryAdvice) &&
		(exited.process.Role == RoleCoordinator || c.config.AcceptsDataLoss)
}

func isPresent(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// inspectStores returns the report of each store, by its number, including those that have been dropped
// from the layout. The report is nil for a store that has no replica, or whose catalog is damaged.
func (c *Cluster) inspectStores(ctx context.Context) (reports map[int]*pb.StoreReport, err error) {
	entries, err := os.ReadDir(c.directory.path)
	reports = map[int]*pb.StoreReport{}
	for _, entry := range entries {
		path := filepath.Join(c.directory.path, entry.Name())
		suffix, isStore := strings.CutPrefix(entry.Name(), string(RoleStore)+"-")
		number, parseError := strconv.Atoi(suffix)
		if _, err := storednode.ReadIdentity(path); !isStore || parseError != nil || errors.Is(err, os.ErrNotExist) {
			continue
		}
		reports[number] = nil
		switch report, err := recovery.Inspect(ctx, vfs.Default, path); {
		case errors.Is(err, raftlog.ErrCorrupted):
			c.config.Logger.Warn("a recovery cannot use a damaged store", "name", entry.Name(), "error", err)
		case err != nil:
			return nil, err
		case len(report.Replicas) > 0:
			reports[number] = report
		}
	}
	return reports, err
}

// recoverCluster replaces the directories of all nodes, none of which may be running. Unless isForced is
// set, it does so only if a shard or the coordinators have lost their quorum.
func (c *Cluster) recoverCluster(ctx context.Context, isForced bool) error {
	reportsByNumber, err := c.inspectStores(ctx)
	if err != nil {
		return err
	}
	var reports []*pb.StoreReport
	storeCount := c.config.StoreCount
	for number, report := range reportsByNumber {
		if report != nil {
			reports, storeCount = append(reports, report), max(storeCount, number)
		}
	}
	if len(reports) == 0 && !isForced {
		return nil
	}
	plan, err := recovery.NewPlan(reports, c.ListCoordinators(), nonce.New())
	if err != nil && !isForced {
		// The cluster may still serve, as during a restore.
		c.config.Logger.Warn("no recovery is possible", "error", err)
		return nil
	} else if err != nil {
		return fmt.Errorf("plan the recovery: %w", err)
	}
	lacksQuorum := func(shard *pb.PlannedShard) bool { return !shard.HasQuorum }
	if !isForced && c.hasCoordinatorQuorum(plan.FormerClusterId) && !slices.ContainsFunc(plan.Shards, lacksQuorum) {
		return nil
	}
	c.config.Logger.Warn("recovering the cluster, which may lose commits; " +
		"run verify --repair, and ingest the recent input again")
	if storeCount > c.config.StoreCount {
		c.config.StoreCount = storeCount
		c.ports.unlock()
		if c.ports, err = prepareLayout(ctx, &c.config, c.directory); err != nil {
			return err
		}
	}
	if err := c.applyPlan(ctx, plan, reportsByNumber); err != nil {
		return fmt.Errorf("apply the plan of the recovery: %w", err)
	}
	return c.directory.finishRecovery()
}

// hasCoordinatorQuorum reports whether most coordinators have a directory of clusterID.
func (c *Cluster) hasCoordinatorQuorum(clusterID uint64) bool {
	memberCount := 0
	for _, planned := range planNodes(&c.config)[:coordinatorCount] {
		if storednode.MayBeCoordinatorOf(planned.process.DataDirectory, clusterID) {
			memberCount++
		}
	}
	return 2*memberCount > coordinatorCount
}

// applyPlan writes and commits a directory for each node. A store without a report gets an empty one.
func (c *Cluster) applyPlan(ctx context.Context, plan *pb.RecoveryPlan, reportsByNumber map[int]*pb.StoreReport) error {
	attemptPath := filepath.Join(c.directory.path, attemptDirectoryName)
	for index, address := range c.ListCoordinators() {
		path := filepath.Join(attemptPath, formatName(RoleCoordinator, index+1))
		if err := recovery.ApplyToCoordinator(vfs.Default, plan, address, path); err != nil {
			return err
		}
	}
	for number, report := range reportsByNumber {
		name := formatName(RoleStore, number)
		path := filepath.Join(attemptPath, name)
		err := os.Mkdir(path, 0o700)
		if err == nil && report != nil {
			err = recovery.ApplyToStore(ctx, vfs.Default, plan, filepath.Join(c.directory.path, name), path)
		}
		if err != nil {
			return err
		}
	}
	formerPath := filepath.Join(attemptPath, fmt.Sprintf("%s%x", formerDirectoryPrefix, plan.ClusterId))
	if err := errors.Join(os.Mkdir(formerPath, 0o700), raftlog.SyncAncestors(vfs.Default, formerPath)); err != nil {
		return err
	}
	return renameDurably(attemptPath, filepath.Join(c.directory.path, committedDirectoryName))
}

func renameDurably(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return errors.Join(raftlog.SyncAncestors(vfs.Default, newPath), raftlog.SyncAncestors(vfs.Default, oldPath))
}

// finishRecovery deletes an attempt that was not committed, and moves the directories of a committed one
// into place. It may be repeated after an interruption.
func (d *dataDirectory) finishRecovery() error {
	committedPath := filepath.Join(d.path, committedDirectoryName)
	if err := os.RemoveAll(filepath.Join(d.path, attemptDirectoryName)); err != nil || !isPresent(committedPath) {
		return err
	}
	entries, err := os.ReadDir(committedPath)
	if err != nil {
		return err
	}
	// The directory for the old ones has the first name, and moves last.
	for _, entry := range slices.Backward(entries) {
		path := filepath.Join(d.path, entry.Name())
		if isPresent(path) {
			if err := renameDurably(path, filepath.Join(committedPath, entries[0].Name(), entry.Name())); err != nil {
				return err
			}
		}
		if err := renameDurably(filepath.Join(committedPath, entry.Name()), path); err != nil {
			return err
		}
	}
	return os.Remove(committedPath)
}
