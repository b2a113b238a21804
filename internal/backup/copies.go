package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cutwater/cutwater/internal/fileio"
	"github.com/cutwater/cutwater/internal/location"
)

// A merged copy has the ID of its source, and so can replace it as a base. The records of those
// increments are in the source. So a copy may be removed only while its source exists, or after a
// prune has removed that, and has thereby proved that it had no increment.

const (
	// sourceFileName has the dependentRecord of the source of a copy, until a prune removes that source.
	sourceFileName = "MERGED-FROM"
	// copyFilePrefix starts the name of the dependentRecord that leads from a source to its copy.
	copyFilePrefix = "MERGED-INTO-"
)

// AttachSource makes the backup a merged copy of source. No WriteFile may be in progress.
func (w *Writer) AttachSource(ctx context.Context, source *Reader) error {
	sourceDirectory := source.chain[len(source.chain)-1].directory
	sourceRecord, sourceErr := newDependentRecord(sourceDirectory, w.directory, source.ID)
	copyRecord, copyErr := newDependentRecord(w.directory, sourceDirectory, source.ID)
	if err := errors.Join(sourceErr, copyErr); err != nil {
		return err
	} else if err := sourceRecord.writeFile(ctx, w.directory, sourceFileName); err != nil {
		return err
	}
	w.isCopy = true
	// Without this file, only a prune that finds both backups releases the copy.
	_ = copyRecord.writeFile(ctx, sourceDirectory, fmt.Sprintf("%s%.8x", copyFilePrefix, sha256.Sum256([]byte(copyRecord.Location))))
	return nil
}

func (r dependentRecord) writeFile(ctx context.Context, directory location.Directory, name string) error {
	content, err := fileio.MarshalRecord(r)
	if err != nil {
		return err
	}
	return location.WriteBytes(ctx, directory, name, content)
}

// openRecordedDirectory returns the resolved location of the record in the file name of directory.
func openRecordedDirectory(ctx context.Context, directory location.Directory, name string) (location.Directory, error) {
	record, err := readDependentRecord(ctx, directory, name)
	if err != nil {
		return nil, err
	}
	recorded, err := location.OpenReference(ctx, directory, record.Location)
	if err != nil {
		return nil, err
	}
	return location.ResolveLinks(recorded)
}

// mayReplaceSource reports whether d is a merged copy whose source is gone, and was not pruned.
func (d *PruneDecision) mayReplaceSource(ctx context.Context) bool {
	directory := d.member.directory
	if sourceDirectory, err := openRecordedDirectory(ctx, directory, sourceFileName); err == nil && sourceDirectory.String() != directory.String() {
		if source, err := Open(ctx, sourceDirectory); err == nil && source.ID == d.ID && source.Partition == d.member.Partition {
			return false
		}
	}
	// This follows the check of the source, which a prune may have removed meanwhile.
	return hasSourceFile(ctx, directory)
}

// hasSourceFile also returns true if it cannot tell.
func hasSourceFile(ctx context.Context, directory location.Directory) bool {
	_, err := location.ReadFile(ctx, directory, sourceFileName)
	return !errors.Is(err, fs.ErrNotExist)
}

// releaseCopies deletes sourceFileName in the copies of d, whose removal can no longer be canceled.
// It looks for them at their recorded locations and among decisions. A file that remains only keeps a copy.
func (d *PruneDecision) releaseCopies(ctx context.Context, decisions []*PruneDecision) {
	directory, backupID := d.member.directory, d.ID
	if d.removedManifest != nil {
		backupID = d.removedManifest.ID
	}
	if hasSourceFile(ctx, directory) {
		return // The source of d may have increments.
	}
	var candidates []location.Directory
	for _, decision := range decisions {
		if decision.ID == backupID {
			candidates = append(candidates, decision.member.directory)
		}
	}
	names, _ := listRecordNames(ctx, directory, copyFilePrefix)
	for _, name := range names {
		if candidate, err := openRecordedDirectory(ctx, directory, name); err == nil {
			candidates = append(candidates, candidate)
		}
	}
	for _, candidate := range candidates {
		expected, expectedErr := newDependentRecord(directory, candidate, backupID)
		if actual, err := readDependentRecord(ctx, candidate, sourceFileName); expectedErr == nil && err == nil && actual == expected {
			_ = candidate.RemoveFile(ctx, sourceFileName)
		}
	}
}
