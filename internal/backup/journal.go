package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"time"

	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/location"
)

// From the start of the second pass, the marker file is a journal in JSON Lines: a
// Checkpoint, and then a File for each one that is durable.

const (
	// An object cannot be appended to, so the journal is saved whole, once the files that it
	// adds have journalCostDivisor times its size.
	journalCostDivisor = 16
	lastSaveTimeout    = 5 * time.Second
)

// Checkpoint is what a backup needs in order to continue its second pass.
type Checkpoint struct {
	// ID and Base are those of the manifest.
	ID    string
	Base  BaseReference
	Share api.BackupShare
	Plan  api.BackupPlan
	// FirstObservers are those at the start of the first pass.
	FirstObservers []api.Observer
}

// SaveCheckpoint lets ResumeWriter continue with the files that are or become complete.
// No WriteFile may be in progress.
func (w *Writer) SaveCheckpoint(ctx context.Context, checkpoint *Checkpoint) error {
	w.journal = nil
	err := w.appendToJournal(checkpoint)
	for _, file := range w.files {
		err = errors.Join(err, w.appendToJournal(file))
	}
	return errors.Join(err, w.saveJournal(ctx))
}

func (w *Writer) appendToJournal(value any) error {
	line, err := json.Marshal(value)
	w.journal = append(append(w.journal, line...), '\n')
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

// readJournal returns nil if directory has no checkpoint.
func readJournal(ctx context.Context, directory location.Directory) (checkpoint *Checkpoint, files []File, _ error) {
	journal, err := location.ReadFile(ctx, directory, markerFileName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(journal))
	if decoder.Decode(&checkpoint) != nil {
		return nil, nil, nil
	}
	for file := (File{}); decoder.Decode(&file) == nil; file = (File{}) {
		files = append(files, file)
	}
	return checkpoint, files, nil
}

// ResumeWriter is NewWriter that keeps the complete files of an interrupted backup. It
// returns nil, and changes nothing, if directory has no checkpoint.
func ResumeWriter(ctx context.Context, directory location.Directory) (*Writer, *Checkpoint, error) {
	sizeByName, err := listFileSizes(ctx, directory)
	if _, isComplete := sizeByName[checksumFileName]; err != nil || isComplete {
		return nil, nil, err
	}
	checkpoint, files, err := readJournal(ctx, directory)
	// The checkpoint of an earlier release has no ID.
	if checkpoint == nil || checkpoint.ID == "" {
		return nil, nil, err
	}
	w := &Writer{directory: directory, files: map[string]File{}}
	for _, file := range files {
		if sizeByName[file.Name] == file.ByteCount {
			w.files[file.Name] = file
		}
	}
	return w, checkpoint, w.SaveCheckpoint(ctx, checkpoint)
}

// HasFile reports whether WriteFile has completed a file for baseName.
func (w *Writer) HasFile(baseName string) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, isComplete := w.files[baseName+chunkFileSuffix]
	return isComplete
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
