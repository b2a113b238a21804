package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/internal/base/fileio"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

// An increment writes a record into its base, and then looks for removalFileName there. A removal
// writes that file, and then reads the records. So at least one of them notices the other.
//
// The record of a running increment names only its location. That of a complete one also names its
// ID, and counts until a prune removes that increment: its absence may mean that it was moved.

// dependentFilePrefix starts the name of a dependentRecord.
const dependentFilePrefix = "NEEDED-BY-"

// sourceRecordTimeout bounds the wait of an increment for the sources of its base.
const sourceRecordTimeout = 5 * time.Second

// ErrBaseUnprotected reports that an increment could not write its record into its base.
var ErrBaseUnprotected = errors.New("the increment cannot record itself in its base, so 'backup prune' of a directory without the increment could remove the base")

type dependentRecord struct {
	// Location is a result of location.FormatReference.
	Location string `json:"location"`
	// ID is empty while the increment is running.
	ID string `json:"id,omitempty"`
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
	return w.writeDependentRecord(ctx, "")
}

// ConfirmBase protects the base of the increment backupID wherever that is moved. It precedes
// Finish. After ErrBaseUnprotected the writer remains usable.
func (w *Writer) ConfirmBase(ctx context.Context, backupID string) error {
	if err := w.writeDependentRecord(ctx, backupID); err != nil {
		return err
	}
	if record, err := newDependentRecord(w.directory, w.baseDirectory, ""); err == nil {
		_ = w.baseDirectory.RemoveFile(ctx, record.getFileName()) // One that remains only keeps the base.
	}
	// These records outlast a base that is lost. They are optional: prune also keeps the sources of a missing copy.
	ctx, cancel := context.WithTimeout(ctx, sourceRecordTimeout)
	defer cancel()
	for _, source := range listSourcesOf(ctx, w.baseDirectory) {
		if record, err := newDependentRecord(w.directory, source, backupID); err == nil {
			_ = record.writeFile(ctx, source, record.getFileName())
		}
	}
	return nil
}

// listSourcesOf returns the result of listSources for the backup in directory, or nil if that has none.
func listSourcesOf(ctx context.Context, directory location.Directory) (sources []location.Directory) {
	if manifest, err := ReadManifest(ctx, directory); err == nil {
		sources, _ = member{manifest, directory}.listSources(ctx)
	}
	return sources
}

func (w *Writer) writeDependentRecord(ctx context.Context, backupID string) error {
	record, err := newDependentRecord(w.directory, w.baseDirectory, backupID)
	if err != nil {
		return cmp.Or(w.checkBase(ctx), err)
	}
	writeErr := record.writeFile(ctx, w.baseDirectory, record.getFileName())
	if location.IsSpaceError(writeErr) {
		// An empty file needs no data block, and keeps the base too.
		writeErr = location.WriteBytes(ctx, w.baseDirectory, record.getFileName(), nil)
	}
	if err := w.checkBase(ctx); err != nil {
		return err
	} else if isUnwritable(writeErr) {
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

// findDependent returns why an increment that is recorded in d, in its copies or in linked may need
// d, or "" if none does. The increments in removed do not count.
func (d *PruneDecision) findDependent(ctx context.Context, linked []location.Directory, hasSource bool, removed []*PruneDecision) (reason string, _ error) {
	isServingCopy := map[string]bool{}
	for _, holder := range d.listRecordHolders(linked) {
		names, err := listRecordNames(ctx, holder, dependentFilePrefix)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
		for _, name := range names {
			if slices.ContainsFunc(removed, func(increment *PruneDecision) bool {
				return d.member.isBaseOf(increment.member) && increment.ownsRecord(ctx, holder, name)
			}) {
				continue
			}
			if dependent, err := d.checkDependent(ctx, holder, name); err != nil {
				return fmt.Sprintf("an increment may need it (%v); if that no longer exists, delete %s/%s", err, holder, name), context.Cause(ctx)
			} else if dependent == nil {
				continue
			} else if base := d.findServingCopy(ctx, dependent); base == nil {
				return fmt.Sprintf("the increment %s needs it", dependent.Location), nil
			} else if isServingCopy[base.String()] = true; len(isServingCopy) > 1 && !hasSource {
				// No copy has all records of d, so releaseCopies would release none.
				return "it has the records of the increments of several merged copies", nil
			}
		}
	}
	return "", nil
}

// listRecordHolders returns the distinct directories of d, of its copies in the root, and of linked.
func (d *PruneDecision) listRecordHolders(linked []location.Directory) []location.Directory {
	holders := []location.Directory{d.member.directory}
	for _, other := range d.copies {
		if !other.isExternal {
			holders = append(holders, other.member.directory)
		}
	}
	for _, directory := range linked {
		holders = appendDirectory(holders, directory)
	}
	return holders
}

// checkDependent returns the backup that the record in the file name of holder refers to, if that is
// an increment of d. It fails if the increment may be elsewhere.
func (d *PruneDecision) checkDependent(ctx context.Context, holder location.Directory, name string) (*PruneDecision, error) {
	record, directory, dependent, err := loadDependent(ctx, holder, name)
	switch {
	case err != nil || directory == nil:
		return nil, err
	case dependent != nil && dependent.removedManifest != nil && dependent.removedManifest.ID == record.ID:
		return nil, nil
	case dependent == nil && (record.ID != "" || !isWithin(d.root, directory)):
		// It may have been moved, or be on another machine or on a disk that is not mounted.
		return nil, fmt.Errorf("%s has no backup", directory)
	case dependent != nil && dependent.BaseID == d.ID && (record.ID == "" || dependent.ID == "" || record.ID == dependent.ID):
		return dependent, nil
	case record.ID != "":
		return nil, fmt.Errorf("%s no longer has the increment %s", directory, record.ID)
	default:
		return nil, nil
	}
}

// loadDependent reads the record in the file name, and the backup, if any, at its location. directory
// is nil if the file is absent.
func loadDependent(ctx context.Context, baseDirectory location.Directory, name string) (record dependentRecord, directory location.Directory, dependent *PruneDecision, _ error) {
	record, err := readDependentRecord(ctx, baseDirectory, name)
	if errors.Is(err, fs.ErrNotExist) {
		return record, nil, nil, nil
	} else if err != nil {
		return record, nil, nil, err
	} else if directory, err = location.OpenReference(ctx, baseDirectory, record.Location); err != nil {
		return record, nil, nil, err
	} else if dependent, _, err = loadDirectory(ctx, directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return record, nil, nil, err
	}
	return record, directory, dependent, nil
}

func readDependentRecord(ctx context.Context, baseDirectory location.Directory, name string) (record dependentRecord, _ error) {
	content, err := location.ReadFile(ctx, baseDirectory, name)
	if err != nil {
		return record, err
	} else if len(content) == 0 {
		return record, errors.New("the disk had no space for its location")
	}
	err = fileio.UnmarshalRecord(content, &record)
	return record, err
}

// ownsRecord reports whether the increment d wrote the file name in baseDirectory, from its present
// location or from one that it has left within the root.
func (d *PruneDecision) ownsRecord(ctx context.Context, baseDirectory location.Directory, name string) bool {
	own, err := newDependentRecord(d.member.directory, baseDirectory, d.ID)
	if err != nil {
		return false
	} else if name == own.getFileName() || name == (dependentRecord{Location: own.Location}).getFileName() {
		return true
	} else if !strings.HasSuffix(name, own.getFileSuffix()) {
		return false
	}
	record, directory, dependent, err := loadDependent(ctx, baseDirectory, name)
	return err == nil && record.ID == d.ID && isWithin(d.root, directory) && (dependent == nil || dependent.ID != d.ID || dependent.BaseID != d.BaseID)
}

// detachFromBases deletes the records of the increment d. One that remains only keeps the base, so it ignores
// the errors of a base that is unwritable, or outside the root and perhaps unreachable permanently.
func (d *PruneDecision) detachFromBases(ctx context.Context) (firstErr error) {
	recordError := func(holder location.Directory, err error) {
		if isWithin(d.root, holder) && !isUnwritable(err) && !errors.Is(err, fs.ErrNotExist) {
			firstErr = cmp.Or(firstErr, err)
		}
	}
	if manifest := d.removedManifest; manifest != nil && manifest.IsIncrement() {
		if baseDirectory, err := location.OpenReference(ctx, d.member.directory, manifest.Base.Location); err == nil {
			for _, holder := range append(listSourcesOf(ctx, baseDirectory), baseDirectory) {
				if record, err := newDependentRecord(d.member.directory, holder, manifest.ID); err == nil {
					recordError(holder, holder.RemoveFile(ctx, record.getFileName()))
				}
			}
		}
	}
	for _, base := range d.bases {
		// The base is last, since a source with a record that its copy lacks does not release that copy.
		for _, holder := range slices.Backward(base.listRecordHolders(listSourcesOf(ctx, base.member.directory))) {
			names, err := listRecordNames(ctx, holder, dependentFilePrefix)
			recordError(holder, err)
			for _, name := range names {
				if d.ownsRecord(ctx, holder, name) {
					recordError(holder, holder.RemoveFile(ctx, name))
				}
			}
		}
	}
	return firstErr
}

func listRecordNames(ctx context.Context, baseDirectory location.Directory, namePrefix string) ([]string, error) {
	sizeByName, err := listFileSizes(ctx, baseDirectory)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(sizeByName)), func(name string) bool { return !strings.HasPrefix(name, namePrefix) }), err
}

func newDependentRecord(directory, baseDirectory location.Directory, backupID string) (dependentRecord, error) {
	reference, err := location.FormatReference(baseDirectory, directory)
	return dependentRecord{Location: reference, ID: backupID}, err
}

func (r dependentRecord) getFileName() string {
	return fmt.Sprintf("%s%.8x%s", dependentFilePrefix, sha256.Sum256([]byte(r.Location)), r.getFileSuffix())
}

func (r dependentRecord) getFileSuffix() string {
	if r.ID == "" {
		return ""
	}
	return fmt.Sprintf("_%.8x", sha256.Sum256([]byte(r.ID)))
}
