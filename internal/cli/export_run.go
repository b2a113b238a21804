package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/fileio"
	"github.com/cutwater/cutwater/internal/gateway/api"
)

// exportCheckpointVersion excludes the segments of releases that omitted last_seen_at, omits_links or deletion_reason.
const exportCheckpointVersion = 3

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
	SegmentCount        int
	ByteCount, RowCount int64
}

// exportRun is one export in progress.
type exportRun struct {
	connection       *connection
	stagingDirectory string
	options          api.ExportOptions
	receivedBytes    atomic.Int64
	hasRetried       atomic.Bool

	mutex      sync.Mutex
	checkpoint exportCheckpoint
}

func (r *exportRun) getCheckpointPath() string {
	return filepath.Join(r.stagingDirectory, "checkpoint")
}

// loadCheckpoint reports whether the staging directory has an export of the same index and
// options, with all that its checkpoint lists.
func (r *exportRun) loadCheckpoint(ctx context.Context) (bool, error) {
	var saved exportCheckpoint
	content, err := os.ReadFile(r.getCheckpointPath())
	if err != nil || json.Unmarshal(content, &saved) != nil || saved.Version != exportCheckpointVersion ||
		saved.Options != r.options || saved.Plan == nil || len(saved.Files) != len(saved.Plan.Files) {
		return false, nil
	}
	for index, file := range saved.Plan.Files {
		if info, err := os.Stat(filepath.Join(r.stagingDirectory, file.Name)); err != nil || info.Size() < saved.Files[index].ByteCount {
			saved.Files[index] = exportedPrefix{}
		}
	}
	indexID, err := callGateway(ctx, r.connection, r.connection.gateway.GetIndexID)
	if err != nil || indexID != saved.IndexID {
		return false, err
	}
	return true, r.updateCheckpoint(func() { r.checkpoint = saved })
}

func (r *exportRun) planFiles(ctx context.Context) error {
	plan, err := callGateway(ctx, r.connection, func(ctx context.Context) (*api.ExportPlan, error) {
		return r.connection.gateway.PlanExport(ctx, r.options)
	})
	if err != nil {
		return err
	}
	return r.updateCheckpoint(func() {
		r.checkpoint = exportCheckpoint{exportCheckpointVersion, r.options, plan.IndexID, plan, make([]exportedPrefix, len(plan.Files))}
	})
}

// updateCheckpoint returns once the effect of update is durable.
func (r *exportRun) updateCheckpoint(update func()) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update()
	content, err := json.Marshal(r.checkpoint)
	if err != nil {
		return err
	}
	return fileio.ReplaceFile(r.getCheckpointPath(), content)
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
					err = r.updateCheckpoint(func() { r.checkpoint.Files[index] = prefix })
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
		byteCount, err := replaceFileTail(filepath.Join(r.stagingDirectory, file.Name), prefix.ByteCount, fileio.NewCountingReader(stream, &r.receivedBytes))
		return exportedPrefix{prefix.SegmentCount + 1, prefix.ByteCount + byteCount, prefix.RowCount + stream.GetRowCount()}, err
	})
}

// replaceFileTail writes content in place of all from offset on, syncs it, and returns its size.
func replaceFileTail(path string, offset int64, content io.Reader) (byteCount int64, err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return 0, err
	}
	if err = file.Truncate(offset); err == nil {
		byteCount, err = io.Copy(file, content)
	}
	if err == nil {
		err = file.Sync()
	}
	return byteCount, errors.Join(err, file.Close())
}
