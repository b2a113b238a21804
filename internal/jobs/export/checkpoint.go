package export

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/base/fileio"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

// checkpointVersion excludes the checkpoints of earlier releases.
const checkpointVersion = 6

// checkpoint is the durable progress of an export. It is immutable.
type checkpoint struct {
	Version int
	// Generation is that of the location.FileSet. A checkpoint is void once any export has been published.
	Generation string
	Options    api.ExportOptions
	Plan       *api.ExportPlan
	// Files has what is staged of each of Plan.Files.
	Files []stagedFile
}

// stagedFile is the first segments of a file. It is zero before the file is begun.
type stagedFile struct {
	location.Staged
	SegmentCount int
	// StoredBytes sums the sizes that the segments have in the stores.
	RowCount, StoredBytes int64
	// Footers has that of each segment of an incomplete Parquet file.
	Footers    []segmentFooter `json:",omitempty"`
	IsComplete bool
}

func (c *checkpoint) listStagedFiles() (files []location.Staged) {
	for _, file := range c.Files {
		files = append(files, file.Staged)
	}
	return files
}

// isValid reports whether c has the current version, and names only distinct files of its format.
func (c *checkpoint) isValid() bool {
	if c.Version != checkpointVersion || c.Plan == nil || len(c.Files) != len(c.Plan.Files) {
		return false
	}
	names := c.Options.Format.ListFiles()
	for index, planned := range c.Plan.Files {
		nameIndex, file := slices.Index(names, planned.Name), c.Files[index]
		if nameIndex < 0 || (file.Name != "" && file.Name != planned.Name) || file.SegmentCount < 0 || file.ByteCount < 0 {
			return false
		}
		names = slices.Delete(names, nameIndex, nameIndex+1)
	}
	return true
}

// loadCheckpoint reports whether the directory has an interrupted export of the same index and options.
// A file that is not staged as the checkpoint says starts again.
func (j *Job) loadCheckpoint(ctx context.Context) (bool, error) {
	var saved checkpoint
	content, err := location.ReadFile(ctx, j.Directory, location.CheckpointName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	isIntact := fileio.UnmarshalRecord(content, &saved) == nil && saved.isValid()
	if !isIntact || saved.Options != j.Options || saved.Generation != j.fileSet.GetGeneration() {
		return false, nil
	}
	for index, file := range saved.Files {
		isStaged := false
		if file.Name != "" {
			if isStaged, err = j.fileSet.HasFile(ctx, file.Staged); err != nil {
				return false, err
			}
		}
		if !isStaged {
			saved.Files[index] = stagedFile{}
		}
	}
	var indexID client.Timestamp
	err = j.Retry(ctx, func(ctx context.Context) (err error) {
		indexID, err = j.Gateway.GetIndexID(ctx)
		return err
	})
	if err != nil || indexID != saved.Plan.IndexID {
		return false, err
	}
	return true, j.updateCheckpoint(ctx, func(next *checkpoint) { *next = saved })
}

// planFiles selects the snapshot, and starts a checkpoint without staged files.
func (j *Job) planFiles(ctx context.Context) error {
	var plan *api.ExportPlan
	err := j.Retry(ctx, func(ctx context.Context) (err error) {
		plan, err = j.Gateway.PlanExport(ctx, j.Options)
		return err
	})
	if err != nil {
		return err
	}
	return j.updateCheckpoint(ctx, func(next *checkpoint) {
		files := make([]stagedFile, len(plan.Files))
		*next = checkpoint{checkpointVersion, j.fileSet.GetGeneration(), j.Options, plan, files}
	})
}

// updateCheckpoint calls update with a copy of the checkpoint, and returns once the result is durable.
func (j *Job) updateCheckpoint(ctx context.Context, update func(*checkpoint)) error {
	j.checkpointMutex.Lock()
	defer j.checkpointMutex.Unlock()
	next := *j.checkpoint.Load()
	next.Files = slices.Clone(next.Files)
	update(&next)
	j.checkpoint.Store(&next)
	content, err := fileio.MarshalRecord(next)
	if err != nil {
		return err
	}
	return j.fileSet.WriteCheckpoint(ctx, content)
}
