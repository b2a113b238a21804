package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cutwater/cutwater/internal/fileio"
	"github.com/cutwater/cutwater/internal/location"
)

// An increment writes a record into its base, and then looks for removalFileName there. A removal
// writes that file, and then reads the records. So at least one of them notices the other.

// dependentFilePrefix starts the name of a dependentRecord.
const dependentFilePrefix = "NEEDED-BY-"

// ErrBaseUnprotected reports that an increment could not write its record into its base.
var ErrBaseUnprotected = errors.New("the base is read-only, so only a prune of a directory that has both backups keeps it")

type dependentRecord struct {
	// Location is a result of location.FormatReference.
	Location string `json:"location"`
}

// AttachBase makes the backup an increment of that in baseDirectory, and protects that from
// pruning. After ErrBaseUnprotected the writer remains usable. No WriteFile may be in progress.
func (w *Writer) AttachBase(ctx context.Context, baseDirectory location.Directory, base BaseReference) error {
	checkpoint := w.checkpoint
	checkpoint.Base = base
	if err := w.SaveCheckpoint(ctx, &checkpoint); err != nil {
		return err
	}
	w.baseDirectory = baseDirectory
	name, content, err := encodeDependentRecord(w.directory, baseDirectory)
	if err != nil {
		return err
	}
	writeErr := location.WriteBytes(ctx, baseDirectory, name, content)
	if err := w.checkBase(ctx); err != nil {
		return err
	} else if location.IsPermissionError(writeErr) {
		return fmt.Errorf("%w: %w", ErrBaseUnprotected, writeErr)
	}
	return writeErr
}

// checkBase fails if the chain of an increment is broken, or is being removed.
func (w *Writer) checkBase(ctx context.Context) error {
	if w.baseDirectory == nil {
		return nil
	}
	sizeByName, err := listFileSizes(ctx, w.baseDirectory)
	if _, isRemoved := sizeByName[removalFileName]; isRemoved {
		err = errors.New("'backup prune' has begun to remove it; if that was interrupted, run it again")
	}
	if err == nil {
		var base *Reader
		if base, err = Open(ctx, w.baseDirectory); err == nil && base.ID != w.checkpoint.Base.ID {
			err = fmt.Errorf("the backup %s has replaced %s", base.ID, w.checkpoint.Base.ID)
		}
	}
	if err != nil {
		return fmt.Errorf("the base %s is no longer usable: %w", w.baseDirectory, err)
	}
	return nil
}

// findDependent returns why a recorded increment may need d, or "" if none does. The increments in
// isRemoved, by resolved location, do not count.
func (d *PruneDecision) findDependent(ctx context.Context, isRemoved map[string]bool) (reason string, _ error) {
	sizeByName, err := listFileSizes(ctx, d.member.directory)
	if err != nil {
		return "", err
	}
	for name := range sizeByName {
		if !strings.HasPrefix(name, dependentFilePrefix) {
			continue
		}
		if dependent, err := d.checkDependent(ctx, name, isRemoved); err != nil {
			return fmt.Sprintf("an increment may need it (%v); if that no longer exists, delete %s/%s", err, d.Location, name), context.Cause(ctx)
		} else if dependent != nil {
			return fmt.Sprintf("the increment %s needs it", dependent), nil
		}
	}
	return "", nil
}

// checkDependent returns the directory that the record in the file name refers to, if that needs d.
func (d *PruneDecision) checkDependent(ctx context.Context, name string, isRemoved map[string]bool) (location.Directory, error) {
	var record dependentRecord
	content, err := location.ReadFile(ctx, d.member.directory, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	} else if err := fileio.UnmarshalRecord(content, &record); err != nil {
		return nil, err
	}
	directory, err := location.OpenReference(ctx, d.member.directory, record.Location)
	if err != nil || isRemoved[directory.String()] {
		return nil, err
	}
	dependent, _, err := loadDirectory(ctx, directory)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case dependent == nil && !isWithin(d.root, directory):
		// It may have been moved, or be on another machine or on a disk that is not mounted.
		return nil, fmt.Errorf("%s has no backup", directory)
	case dependent == nil || dependent.BaseID != d.ID:
		return nil, nil
	default:
		return directory, nil
	}
}

// detachFromBase deletes the record that the increment in directory has written. One that remains
// only keeps the base.
func detachFromBase(ctx context.Context, directory, baseDirectory location.Directory) {
	if name, _, err := encodeDependentRecord(directory, baseDirectory); err == nil {
		_ = baseDirectory.RemoveFile(ctx, name)
	}
}

func encodeDependentRecord(directory, baseDirectory location.Directory) (name string, content []byte, _ error) {
	reference, err := location.FormatReference(baseDirectory, directory)
	if err != nil {
		return "", nil, err
	}
	content, err = fileio.MarshalRecord(dependentRecord{reference})
	return fmt.Sprintf("%s%.8x", dependentFilePrefix, sha256.Sum256([]byte(reference))), content, err
}
