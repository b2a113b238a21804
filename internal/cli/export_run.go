package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/base/fileio"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

// exportCheckpointVersion excludes the checkpoints of releases that omitted checksums, or fields of a row.
const exportCheckpointVersion = 5

const exportCheckpointName = location.StagingDirectoryName + "/checkpoint"

// exportCheckpoint is the progress of an export, in its staging directory.
type exportCheckpoint struct {
	Version int
	Options api.ExportOptions
	IndexID client.Timestamp
	Plan    *api.ExportPlan
	// Files has what is synced of each of Plan.Files.
	Files []exportedPrefix
}

type exportedPrefix struct {
	location.Staged
	SegmentCount int
	RowCount     int64
}

// isValid reports whether c has the current version, and names only distinct files of its format.
func (c *exportCheckpoint) isValid() bool {
	if c.Version != exportCheckpointVersion || c.Plan == nil || len(c.Files) != len(c.Plan.Files) {
		return false
	}
	names := c.Options.Format.ListFiles()
	for index, file := range c.Plan.Files {
		nameIndex, prefix := slices.Index(names, file.Name), c.Files[index]
		if nameIndex < 0 || prefix.SegmentCount < 0 || prefix.SegmentCount > len(file.Segments) || prefix.ByteCount < 0 {
			return false
		}
		names = slices.Delete(names, nameIndex, nameIndex+1)
	}
	return true
}

// exportRun is one export in progress.
type exportRun struct {
	connection    *connection
	directory     location.Directory
	options       api.ExportOptions
	receivedBytes atomic.Int64
	hasRetried    atomic.Bool

	mutex      sync.Mutex
	checkpoint exportCheckpoint
}

// loadCheckpoint reports whether the staging directory has an export of the same index and
// options, with all that its checkpoint lists.
func (r *exportRun) loadCheckpoint(ctx context.Context) (bool, error) {
	var saved exportCheckpoint
	content, err := location.ReadFile(ctx, r.directory, exportCheckpointName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if fileio.UnmarshalRecord(content, &saved) != nil || saved.Options != r.options || !saved.isValid() {
		return false, nil //nolint:nilerr // The export starts over.
	}
	for index, file := range saved.Plan.Files {
		if isStaged, err := r.directory.HasStaged(ctx, file.Name, saved.Files[index].Staged); err != nil {
			return false, err
		} else if !isStaged {
			saved.Files[index] = exportedPrefix{}
		}
	}
	indexID, err := callGateway(ctx, r.connection, r.connection.gateway.GetIndexID)
	if err != nil || indexID != saved.IndexID {
		return false, err
	}
	return true, r.updateCheckpoint(ctx, func() { r.checkpoint = saved })
}

func (r *exportRun) planFiles(ctx context.Context) error {
	plan, err := callGateway(ctx, r.connection, func(ctx context.Context) (*api.ExportPlan, error) {
		return r.connection.gateway.PlanExport(ctx, r.options)
	})
	if err != nil {
		return err
	}
	return r.updateCheckpoint(ctx, func() {
		r.checkpoint = exportCheckpoint{exportCheckpointVersion, r.options, plan.IndexID, plan, make([]exportedPrefix, len(plan.Files))}
	})
}

// updateCheckpoint returns once the effect of update is durable.
func (r *exportRun) updateCheckpoint(ctx context.Context, update func()) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update()
	content, err := fileio.MarshalRecord(r.checkpoint)
	if err != nil {
		return err
	}
	return location.WriteBytes(ctx, r.directory, exportCheckpointName, content)
}

func (r *exportRun) formatProgress() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var completeBytes, totalBytes int64
	for fileIndex, prefix := range r.checkpoint.Files {
		for index, segment := range r.checkpoint.Plan.Files[fileIndex].Segments {
			if totalBytes += segment.ByteCount; index < prefix.SegmentCount {
				completeBytes += segment.ByteCount
			}
		}
	}
	// Rows that are only in memory have no size, so the estimate stays below 100%.
	return fmt.Sprintf("exported %d%%: received %s", 100*completeBytes/(totalBytes+1), humanize.IBytes(uint64(r.receivedBytes.Load())))
}

// writeFiles stages all files concurrently, each one segment at a time.
func (r *exportRun) writeFiles(ctx context.Context) error {
	group, ctx := errgroup.WithContext(api.WithIndexID(ctx, r.checkpoint.IndexID))
	for index, file := range r.checkpoint.Plan.Files {
		group.Go(func() (err error) {
			for prefix := r.checkpoint.Files[index]; prefix.SegmentCount < len(file.Segments) && err == nil; {
				if prefix, err = r.appendSegment(ctx, file, prefix); err == nil {
					err = r.updateCheckpoint(ctx, func() { r.checkpoint.Files[index] = prefix })
				}
			}
			return err
		})
	}
	return group.Wait()
}

// appendSegment replaces what follows prefix by the next segment. A failed request is repeated
// alone: behind a load balancer with a stopped gateway, five in a row may never succeed.
func (r *exportRun) appendSegment(ctx context.Context, file api.PlannedFile, prefix exportedPrefix) (exportedPrefix, error) {
	attemptCount := 0
	return callGateway(ctx, r.connection, func(ctx context.Context) (exportedPrefix, error) {
		if attemptCount++; attemptCount > 1 {
			r.hasRetried.Store(true)
		}
		stream, err := r.connection.gateway.OpenSegment(ctx, file.Name, file.Segments[prefix.SegmentCount], r.checkpoint.Plan.Token, r.options.Filter)
		if err != nil {
			return prefix, err
		}
		defer stream.Close()
		staged, err := r.directory.AppendStaged(ctx, file.Name, prefix.Staged, fileio.NewCountingReader(stream, &r.receivedBytes))
		return exportedPrefix{staged, prefix.SegmentCount + 1, prefix.RowCount + stream.GetRowCount()}, err
	})
}
