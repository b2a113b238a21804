package loader

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/base/fileio"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

// checkpointInterval is how often the progress within unfinished files is saved.
const checkpointInterval = 5 * time.Second

// readerVersion changes whenever the records of a file are counted or interpreted differently.
// An entry of another version is ignored, since its count would skip other records.
const readerVersion = 5

// checkpointHeader is the first line of a checkpoint file.
type checkpointHeader struct {
	IndexID client.Timestamp `json:"cutwater_index_id"`
}

// fileVersion identifies the content of an input file.
type fileVersion struct {
	Path         string `json:"path"`
	Size         int64  `json:"size"`
	ModifiedTime int64  `json:"modified_unix_ns"`
	// EntityTag is set for an object, whose ModifiedTime has only seconds.
	EntityTag string `json:"etag,omitempty"`
	// IgnoresDigests is that of input.Overrides, which changes how the content divides into records.
	IgnoresDigests bool `json:"ignores_digests,omitempty"`
}

// fileProgress covers a prefix of a file whose valid records are all committed.
type fileProgress struct {
	RecordCount   int64 `json:"records"`
	RejectedCount int64 `json:"rejected"`
	IsComplete    bool  `json:"complete"`
	// PendingRevisitCount counts the exceptions: revisits in the prefix that a later run must resolve.
	PendingRevisitCount int64 `json:"pending_revisits,omitempty"`
	// MayHaveBlocked reports that a request with records of the prefix has skipped a blocked page,
	// or has api.IngestResponse.BlocksUnchecked.
	MayHaveBlocked bool `json:"blocked,omitempty"`
}

// addProgress extends p by the records of other.
func (p *fileProgress) addProgress(other fileProgress) {
	p.RecordCount += other.RecordCount
	p.RejectedCount += other.RejectedCount
	p.PendingRevisitCount += other.PendingRevisitCount
	p.IsComplete = p.IsComplete || other.IsComplete
	p.MayHaveBlocked = p.MayHaveBlocked || other.MayHaveBlocked
}

// checkpointEntry is each later line. The last entry for a fileVersion counts.
type checkpointEntry struct {
	fileVersion
	fileProgress
	ReaderVersion int `json:"reader_version"`
	// BlockListVersion is that of the checkpoint.
	BlockListVersion string `json:"block_list_version,omitempty"`
	// ClusterCheckpoint covers the records of this entry and of all earlier ones.
	ClusterCheckpoint client.Token `json:"cluster_checkpoint,omitzero"`
}

// checkpoint is an append-only log of the progress of ingests into one index. Every
// entry stays true, so losing any of them only repeats work, and none is synced.
type checkpoint struct {
	file     *os.File
	progress map[fileVersion]fileProgress
	// unsaved holds the files that have advanced since saveTime.
	unsaved  map[*inputFile]struct{}
	saveTime time.Time
	// clusterCheckpoint is that of the pipeline. An index that accepts it
	// has all recorded progress. The index ID cannot show that, since a rollback may keep it.
	clusterCheckpoint client.Token
	// blockListVersion precedes each request of this run, and is empty if it is unknown. An entry with
	// blocked pages holds only for its own version, since a block may have been removed.
	blockListVersion string
}

// openCheckpoint creates or loads the checkpoint file at path, and locks it.
func openCheckpoint(path string, indexID client.Timestamp, blockListVersion string) (*checkpoint, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return nil, err
	}
	result := &checkpoint{file: file, progress: map[fileVersion]fileProgress{}, unsaved: map[*inputFile]struct{}{}, saveTime: time.Now(), blockListVersion: blockListVersion}
	if err = fileio.LockFile(file); errors.Is(err, fileio.ErrLockHeld) {
		err = errors.New("another ingest is using it; give each process its own")
	} else if err == nil {
		err = result.loadEntries(indexID)
	}
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	return result, nil
}

func (c *checkpoint) loadEntries(indexID client.Timestamp) error {
	lines := bufio.NewReader(c.file)
	line, err := lines.ReadSlice('\n')
	var header checkpointHeader
	switch {
	case errors.Is(err, io.EOF) && isHeaderPrefix(string(line)):
		return c.writeHeader(indexID)
	case len(line) == 0:
		return err
	case err != nil || json.Unmarshal(line, &header) != nil || header.IndexID == 0:
		return errors.New("the file exists and is not a checkpoint")
	case header.IndexID != indexID:
		return &OtherIndexError{header.IndexID, indexID}
	}
	for err == nil {
		line, err = lines.ReadBytes('\n')
		// A line can be incomplete or damaged, and one of an earlier release has no checksum.
		if entry := (checkpointEntry{}); fileio.UnmarshalRecord(line, &entry) == nil && entry.ReaderVersion == readerVersion {
			if entry.MayHaveBlocked && (c.blockListVersion == "" || entry.BlockListVersion != c.blockListVersion) {
				entry.fileProgress = fileProgress{}
			}
			c.progress[entry.fileVersion] = entry.fileProgress
			c.clusterCheckpoint = cmp.Or(entry.ClusterCheckpoint, c.clusterCheckpoint)
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if len(line) == 0 {
		return nil
	}
	_, err = c.file.WriteString("\n")
	return err
}

// isHeaderPrefix reports whether text is what a crash, a power failure or a full disk can leave of a header.
func isHeaderPrefix(text string) bool {
	const start = `{"cutwater_index_id":`
	text = strings.TrimRight(text, "\x00")
	return strings.HasPrefix(start, text) || strings.HasPrefix(text, start)
}

// writeHeader replaces the content of the file. It syncs, since a file with entries after
// a header that a power failure has turned into zeros is no longer recognized.
func (c *checkpoint) writeHeader(indexID client.Timestamp) error {
	if err := c.file.Truncate(0); err != nil {
		return err
	}
	if err := json.NewEncoder(c.file).Encode(checkpointHeader{indexID}); err != nil {
		return err
	}
	return c.file.Sync()
}

// restoreProgress sets the progress of files, and returns them without the checkpoint
// file itself, which may lie in an input directory.
func (c *checkpoint) restoreProgress(files []*inputFile, ignoresDigests bool) ([]*inputFile, error) {
	checkpointInfo, err := c.file.Stat()
	if err != nil {
		return nil, err
	}
	files = slices.DeleteFunc(files, func(file *inputFile) bool { return os.SameFile(file.info, checkpointInfo) })
	for _, file := range files {
		if file.err != nil {
			continue
		}
		if file.info == nil {
			return nil, fmt.Errorf("%s is not a regular file, so it cannot be resumed", file.getName())
		}
		absolutePath, err := filepath.Abs(file.path)
		if err != nil {
			return nil, err
		}
		if file.object != nil {
			absolutePath = file.path
		}
		if !utf8.ValidString(absolutePath) {
			// JSON holds only valid UTF-8.
			absolutePath = strconv.Quote(absolutePath)
		}
		file.version = fileVersion{absolutePath, file.info.Size(), file.info.ModTime().UnixNano(), location.GetEntityTag(file.info), ignoresDigests}
		file.progress = c.progress[file.version]
		file.resumedRecordCount, file.hasPendingRevisits = file.progress.RecordCount, file.progress.PendingRevisitCount > 0
	}
	return files, nil
}

// recordProgress notes that file has advanced, and saves if it is complete or a save is due.
func (c *checkpoint) recordProgress(file *inputFile) error {
	c.unsaved[file] = struct{}{}
	if !file.progress.IsComplete && time.Since(c.saveTime) < checkpointInterval {
		return nil
	}
	return c.saveProgress()
}

func (c *checkpoint) saveProgress() error {
	c.saveTime = time.Now()
	maps.DeleteFunc(c.unsaved, func(file *inputFile, _ struct{}) bool { return file.isModified.Load() || file.hasUnknownMethod.Load() })
	for file := range c.unsaved {
		line, err := fileio.MarshalRecord(checkpointEntry{file.version, file.progress, readerVersion, c.blockListVersion, c.clusterCheckpoint})
		if err == nil {
			_, err = c.file.Write(line)
		}
		if err != nil {
			return fmt.Errorf("save checkpoint: %w", err)
		}
		delete(c.unsaved, file)
	}
	return nil
}

// close saves the remaining progress and releases the lock.
func (c *checkpoint) close() error { return errors.Join(c.saveProgress(), c.file.Close()) }

// OtherIndexError reports a checkpoint of another index than the gateway's.
type OtherIndexError struct{ recordedID, servedID client.Timestamp }

func (e *OtherIndexError) Error() string {
	return fmt.Sprintf("it records an ingest into index %s, but the gateway serves index %s; delete it to start again", e.recordedID, e.servedID)
}
