package launcher

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	storednode "github.com/cutwater/cutwater/internal/node"
)

// Coordinators that have all lost writes show that the data directory was rolled back as a whole.
// With Config.AcceptsDataLoss the cluster continues from that state in a new history: its
// coordinators are rebuilt, and its stores accept the loss.

const (
	// rebuildDirectoryName has the directories of the former coordinators until the cluster serves.
	rebuildDirectoryName = "rebuilding"
	// formerDirectoryName is its name afterwards.
	formerDirectoryName = "former-coordinators"
)

var errRolledBack = errors.New("the data directory is an old copy, which lacks the later commits; put the current directory back, " +
	"or pass --accept-data-loss to continue without them in a new timeline, which rejects all earlier snapshots, cursors and checkpoints")

// isRollback reports whether the exit of a node with cause shows a rollback. The coordinators register
// every commit, so a store with lost writes is damaged or older than they are, and is left to the operator.
func isRollback(exited *node, cause error) bool {
	return exited.process.Role == RoleCoordinator && strings.Contains(cause.Error(), storednode.LostWritesMessage)
}

func isPresent(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func (d *dataDirectory) getRebuildPath() string { return filepath.Join(d.path, rebuildDirectoryName) }

// includeRemovedStores adds, for this run only, the further stores that still have a directory.
// A rebuild waits for a drained store too. No node may be running.
func (c *Cluster) includeRemovedStores() (err error) {
	storeCount := c.config.StoreCount
	for isPresent(filepath.Join(c.directory.path, fmt.Sprintf("%s-%d", RoleStore, c.config.StoreCount+1))) {
		c.config.StoreCount++
	}
	if c.config.StoreCount == storeCount {
		return nil
	}
	c.ports.unlock()
	c.ports, err = lockPorts(c.config.BasePort, c.config.countPorts())
	return err
}

// prepareRebuild changes the directories of nodes, none of which may be running, and the arguments
// of the coordinators. It may be repeated after an interruption.
func (d *dataDirectory) prepareRebuild(nodes []*node, coordinators []string) error {
	if err := os.MkdirAll(d.getRebuildPath(), 0o700); err != nil {
		return err
	}
	storeCount, clusterID := 0, uint64(0)
	for _, supervised := range nodes {
		if supervised.process.Role != RoleStore {
			continue
		}
		if hasJoined, err := storednode.AcceptLoss(supervised.process.DataDirectory); err != nil {
			return err
		} else if hasJoined {
			storeCount++
			// A store whose identity cannot be read reports that itself.
			identity, _ := storednode.ReadIdentity(supervised.process.DataDirectory)
			clusterID = cmp.Or(clusterID, identity.GetClusterId())
		}
	}
	for _, supervised := range nodes[:coordinatorCount] {
		supervised.arguments = appendFlag(append(supervised.arguments, "--accept-data-loss"), "rebuild-from", strings.Join(coordinators, ","))
		supervised.arguments = appendFlag(supervised.arguments, "rebuild-store-count", storeCount)
		if clusterID != 0 {
			supervised.arguments = appendFlag(supervised.arguments, "rebuild-cluster-id", strconv.FormatUint(clusterID, 16))
		}
		path, formerPath := supervised.process.DataDirectory, filepath.Join(d.getRebuildPath(), supervised.process.Name)
		if isPresent(formerPath) {
			continue
		}
		// A coordinator without a directory gets an empty one, which marks it as done.
		if err := errors.Join(os.MkdirAll(path, 0o700), os.Rename(path, formerPath)); err != nil {
			return err
		}
	}
	return nil
}

// finishRebuild does nothing unless a rebuild was prepared.
func (d *dataDirectory) finishRebuild() error {
	if !isPresent(d.getRebuildPath()) {
		return nil
	}
	formerPath := filepath.Join(d.path, formerDirectoryName)
	if err := os.RemoveAll(formerPath); err != nil {
		return err
	}
	return os.Rename(d.getRebuildPath(), formerPath)
}
