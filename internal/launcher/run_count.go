package launcher

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/internal/base/fileio"
	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/multiraft/restart"
	storednode "github.com/cutwater/cutwater/internal/node"
)

// No node can tell a consistent copy from an earlier run from a directory that has since run on
// another machine. So the launcher counts its runs, both in the directory and beside the restart
// records, where no rollback reaches.

const runCountFileName = "runs.json"

// runCount is the content of runCountFileName.
type runCount struct {
	// DirectoryID tells a new cluster at the same path from an old copy.
	DirectoryID uint64 `json:"directory_id"`
	Count       uint64 `json:"count"`
}

// chooseID returns the DirectoryID of a directory without runCountFileName. One of an earlier release
// takes the node ID of a store, so that its copies get the same. A new one gets a random ID.
func (d *dataDirectory) chooseID() uint64 {
	// The first store is the only one that every layout has.
	if identity, err := storednode.ReadIdentity(filepath.Join(d.path, formatName(RoleStore, 1))); err == nil {
		return identity.NodeId
	}
	return nonce.New()
}

// readRunCount returns a count of zero and defaultID if path does not exist.
func readRunCount(path string, defaultID uint64) (runCount, error) {
	stored := runCount{DirectoryID: defaultID}
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return stored, fmt.Errorf("read %s: %w", path, err)
	}
	return stored, nil
}

// readRunCounts sets d.run, and reports whether the directory has missed a run at its path since this
// machine booted. Like a restart record, the count in memory is optional.
func (d *dataDirectory) readRunCounts() (isRolledBack bool, err error) {
	stored, err := readRunCount(filepath.Join(d.path, runCountFileName), d.chooseID())
	absolutePath, pathErr := filepath.Abs(d.path)
	if err := errors.Join(err, pathErr); err != nil {
		return false, err
	}
	recordDirectory, recordErr := restart.PrepareDirectory(stored.DirectoryID^xxh3.HashString(absolutePath), d.path)
	if recordErr == nil {
		d.runRecordPath = filepath.Join(recordDirectory, runCountFileName)
		if recorded, err := readRunCount(d.runRecordPath, stored.DirectoryID); err == nil && recorded.Count > stored.Count {
			isRolledBack, stored.Count = true, recorded.Count
		}
	}
	d.run = runCount{DirectoryID: stored.DirectoryID, Count: stored.Count + 1}
	return isRolledBack, nil
}

// recordRun writes the count of readRunCounts to memory, once the cluster serves. A run that the nodes
// refuse must not make the current directory look like an old copy.
func (d *dataDirectory) recordRun() {
	if content, err := json.Marshal(d.run); err == nil && d.runRecordPath != "" {
		_ = fileio.ReplaceFile(d.runRecordPath, content)
	}
}
