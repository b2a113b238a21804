package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"

	"github.com/cutwater/cutwater/internal/fileio"
	"github.com/cutwater/cutwater/internal/gateway/api"
)

// From the start of the second pass, the marker file is a journal in JSON Lines: a
// Checkpoint, and then a File for each one that is synced.

// Checkpoint is what a backup needs in order to continue its second pass.
type Checkpoint struct {
	Share api.BackupShare
	Plan  api.BackupPlan
	// FirstObservers are those at the start of the first pass.
	FirstObservers []api.Observer
}

// SaveCheckpoint lets ResumeWriter continue with the files that are or become complete.
// No WriteFile may be in progress.
func (w *Writer) SaveCheckpoint(checkpoint *Checkpoint) error {
	var journal bytes.Buffer
	encoder := json.NewEncoder(&journal)
	err := encoder.Encode(checkpoint)
	for _, file := range w.files {
		err = errors.Join(err, encoder.Encode(file))
	}
	w.checkpoint = checkpoint
	return errors.Join(err, fileio.ReplaceFile(w.getPath(markerFileName), journal.Bytes()))
}

// ResumeWriter is NewWriter that keeps the complete files of an interrupted backup. It
// returns nil, and changes nothing, if directory has no checkpoint.
func ResumeWriter(directory *os.File) (*Writer, *Checkpoint, error) {
	w, checkpoint := &Writer{directory: directory, files: map[string]File{}}, &Checkpoint{}
	if _, err := os.Stat(w.getPath(checksumFileName)); err == nil {
		return nil, nil, nil
	}
	journal, err := os.ReadFile(w.getPath(markerFileName))
	decoder := json.NewDecoder(bytes.NewReader(journal))
	if err != nil || decoder.Decode(checkpoint) != nil {
		return nil, nil, nil
	}
	// A crash can tear the last line, or lose the directory entry of a file.
	for file := (File{}); decoder.Decode(&file) == nil; file = (File{}) {
		if info, err := os.Stat(w.getPath(file.Name)); err == nil && info.Size() == file.ByteCount {
			w.files[file.Name] = file
		}
	}
	return w, checkpoint, w.SaveCheckpoint(checkpoint)
}

// HasFile reports whether WriteFile has completed a file for baseName.
func (w *Writer) HasFile(baseName string) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, isComplete := w.files[baseName+chunkFileSuffix]
	return isComplete
}

// recordFile does not sync the journal, since a lost line only repeats the file.
func (w *Writer) recordFile(file File) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.files[file.Name] = file; w.checkpoint == nil {
		return nil
	}
	journal, err := os.OpenFile(w.getPath(markerFileName), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(journal).Encode(file), journal.Close())
}
