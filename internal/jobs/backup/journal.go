package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/base/fileio"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

// The marker file is a journal of records with checksums: a journalHeader, and then a File for each
// one that is durable.

const (
	// An object cannot be appended to, so the journal is saved whole, once the files that it
	// adds have journalCostDivisor times its size.
	journalCostDivisor = 16
	lastSaveTimeout    = 5 * time.Second
)

// ErrUnusableJournal reports an interrupted backup that can only start over.
var ErrUnusableJournal = errors.New("the interrupted backup cannot be continued")

// Checkpoint is what a backup needs in order to continue after its first pass. Until then it has only Base.
type Checkpoint struct {
	// ID and Base are those of the manifest.
	ID    string
	Base  BaseReference
	Share api.BackupShare
	// Plan has only the snapshots and the index ID unless IsPlanned.
	Plan api.BackupPlan
	// FirstObservers are those at the start of the first pass.
	FirstObservers []api.Observer
}

// IsPlanned reports whether the second pass has begun.
func (c *Checkpoint) IsPlanned() bool { return c.ID != "" }

type journalHeader struct {
	Checkpoint
	// FirstPassFileCount detects the loss of a record whose file cannot be written again.
	FirstPassFileCount int
}

// SaveCheckpoint lets ResumeWriter continue with the files that are or become complete.
// No WriteFile may be in progress.
func (w *Writer) SaveCheckpoint(ctx context.Context, checkpoint *Checkpoint) error {
	w.checkpoint, w.journal = *checkpoint, nil
	err := w.appendToJournal(journalHeader{*checkpoint, len(w.listFirstPassFiles())})
	for _, file := range w.files {
		err = errors.Join(err, w.appendToJournal(file))
	}
	if err = errors.Join(err, w.saveJournal(ctx)); !checkpoint.IsPlanned() {
		w.journal = nil
	}
	return err
}

func (w *Writer) listFirstPassFiles() []File {
	return slices.DeleteFunc(slices.Collect(maps.Values(w.files)), File.hasRows)
}

func (w *Writer) appendToJournal(value any) error {
	line, err := fileio.MarshalRecord(value)
	w.journal = append(w.journal, line...)
	return err
}

func (w *Writer) saveJournal(ctx context.Context) error {
	w.unsavedBytes = 0
	return location.WriteBytes(ctx, w.directory, markerFileName, w.journal)
}

// SaveProgress records all complete files of a backup that has failed, even if ctx was canceled.
// No WriteFile may be in progress.
func (w *Writer) SaveProgress(ctx context.Context) {
	if w.journal != nil && w.unsavedBytes > 0 && !errors.Is(context.Cause(ctx), location.ErrLocked) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastSaveTimeout)
		defer cancel()
		_ = w.saveJournal(ctx) // A lost line only repeats the file.
	}
}

// readUnverifiedCheckpoint also accepts the journal of release v0.4.0, which has no checksums.
// It returns nil if the journal has no checkpoint.
func readUnverifiedCheckpoint(ctx context.Context, directory location.Directory) (checkpoint *Checkpoint, _ error) {
	journal, err := location.ReadFile(ctx, directory, markerFileName)
	if err != nil || json.NewDecoder(bytes.NewReader(journal)).Decode(&checkpoint) != nil {
		return nil, err
	}
	return checkpoint, nil
}

// ResumeWriter is NewWriter that keeps the complete files of an interrupted backup. It changes
// nothing, and returns nil if directory has no backup that has completed its first pass.
func ResumeWriter(ctx context.Context, directory location.Directory) (*Writer, *Checkpoint, error) {
	sizeByName, err := listFileSizes(ctx, directory)
	if _, isComplete := sizeByName[checksumFileName]; err != nil || isComplete || sizeByName[markerFileName] == 0 {
		return nil, nil, err
	}
	journal, err := location.ReadFile(ctx, directory, markerFileName)
	if err != nil {
		return nil, nil, err
	}
	var header journalHeader
	headerLine, fileLines, _ := bytes.Cut(journal, []byte("\n"))
	if fileio.UnmarshalRecord(headerLine, &header) != nil {
		return nil, nil, fmt.Errorf("%w: %s is damaged, or is that of an earlier release", ErrUnusableJournal, markerFileName)
	} else if header.Plan.Snapshot.IsZero() {
		return nil, nil, nil
	}
	w := &Writer{directory: directory, files: map[string]File{}, checkpoint: header.Checkpoint}
	for line := range bytes.Lines(fileLines) {
		if file := (File{}); fileio.UnmarshalRecord(line, &file) == nil && isContentFileName(file.Name) && sizeByName[file.Name] == file.ByteCount {
			w.files[file.Name] = file
		}
	}
	// The first pass cannot be repeated at the same snapshot.
	firstPass := member{&Manifest{Files: w.listFirstPassFiles()}, directory}
	if len(firstPass.Files) != header.FirstPassFileCount {
		return nil, nil, fmt.Errorf("%w: %d of its %d files of notifications are intact", ErrUnusableJournal, len(firstPass.Files), header.FirstPassFileCount)
	} else if err := firstPass.checkFiles(ctx); errors.Is(err, errDamaged) {
		return nil, nil, fmt.Errorf("%w: %w", ErrUnusableJournal, err)
	} else if err != nil {
		return nil, nil, err
	}
	return w, &header.Checkpoint, nil
}

// HasFile reports whether WriteFile has completed a file for baseName, which it reads to prove
// that it is still intact.
func (w *Writer) HasFile(ctx context.Context, baseName string) (bool, error) {
	w.mutex.Lock()
	file, isComplete := w.files[baseName+chunkFileSuffix]
	w.mutex.Unlock()
	if !isComplete {
		return false, nil
	}
	if err := (member{directory: w.directory}).checkFile(ctx, file); !errors.Is(err, errDamaged) {
		return err == nil, err
	}
	return false, nil
}

func (w *Writer) recordFile(ctx context.Context, file File) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.files[file.Name] = file; w.journal == nil {
		return nil
	}
	err := w.appendToJournal(file)
	if w.unsavedBytes += file.ByteCount; err != nil || w.unsavedBytes < journalCostDivisor*int64(len(w.journal)) {
		return err
	}
	return w.saveJournal(ctx)
}
