package launcher

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	storednode "github.com/cutwater/cutwater/internal/node"
)

// Coordinators that have all lost writes show that the data directory was rolled back as a whole.
// The cluster then continues from that state in a new history: its coordinators are rebuilt, and
// its stores accept the loss.

const (
	// rebuildDirectoryName has the directories of the former coordinators until the cluster serves.
	rebuildDirectoryName = "rebuilding"
	// formerDirectoryName is its name afterwards.
	formerDirectoryName = "former-coordinators"
)

var errRolledBack = errors.New("the coordinators have lost writes")

func isPresent(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func (d *dataDirectory) getRebuildPath() string { return filepath.Join(d.path, rebuildDirectoryName) }

// prepareRebuild may be repeated after an interruption. No node may be running.
func (d *dataDirectory) prepareRebuild(nodes []*node) error {
	if err := os.MkdirAll(d.getRebuildPath(), 0o700); err != nil {
		return err
	}
	for _, supervised := range nodes {
		var err error
		switch process := supervised.process; process.Role {
		case RoleCoordinator:
			formerPath := filepath.Join(d.getRebuildPath(), process.Name)
			if isPresent(formerPath) {
				continue
			}
			// A coordinator without a directory gets an empty one, which marks it as done.
			if err = os.MkdirAll(process.DataDirectory, 0o700); err == nil {
				err = os.Rename(process.DataDirectory, formerPath)
			}
		case RoleStore:
			err = storednode.AcceptLoss(process.DataDirectory)
		default:
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// finishRebuild does nothing unless a rebuild was prepared.
func (d *dataDirectory) finishRebuild() error {
	if _, err := os.Lstat(d.getRebuildPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	formerPath := filepath.Join(d.path, formerDirectoryName)
	if err := os.RemoveAll(formerPath); err != nil {
		return err
	}
	return os.Rename(d.getRebuildPath(), formerPath)
}
