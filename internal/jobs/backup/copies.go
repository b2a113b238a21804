package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/internal/base/fileio"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

// The copies of a backup share its ID, so each can replace another as a base, and whatever needs
// one may need any. While one stays, prune removes another only if checkReplacement has verified it.
//
// The records of increments are those of all copies. A merged copy and its source refer to each other,
// and each consults the records of all copies that these links reach. So it may be removed only while
// those exist, or after a prune has removed them and updated the links. A copy by another program,
// such as cp, lacks the later records of its original and has no link to it, so only the operator can release it.

const (
	// sourceFileName has the dependentRecord of the source of a copy, until a prune removes that source.
	sourceFileName = "MERGED-FROM"
	// copyFilePrefix starts the name of the dependentRecord that leads from a source to its copy. Its ID
	// is the InstanceID of that copy, so a later copy at the same location does not replace it.
	copyFilePrefix = "MERGED-INTO-"
)

// These errors prove an absence. Any other error of a read leaves it unknown.
var (
	errMissingSource = errors.New("it is a merged copy, and the increments of its missing source may need it")
	errMissingCopy   = errors.New("a merged copy is missing, and its increments may need it")
	errForeignCopy   = errors.New("another program has copied it or its source, and the increments of the original may need it")
)

// AttachSource makes the backup a merged copy of source. No WriteFile may be in progress.
func (w *Writer) AttachSource(ctx context.Context, source *Reader) (err error) {
	// A symbolic link may have another target by the time of Finish.
	if w.sourceDirectory, err = location.ResolveLinks(source.chain[len(source.chain)-1].directory); err != nil {
		return err
	}
	return writeSourceRecord(ctx, w.directory, w.sourceDirectory, source.ID)
}

// writeSourceRecord makes the copy in directory consult the records of that in sourceDirectory.
func writeSourceRecord(ctx context.Context, directory, sourceDirectory location.Directory, backupID string) error {
	record, err := newDependentRecord(sourceDirectory, directory, backupID)
	if err != nil {
		return err
	}
	return record.writeFile(ctx, directory, sourceFileName)
}

// writeCopyRecord makes the backup in sourceDirectory consult the records of its copy m. It skips
// a source that is read-only, full, removed or replaced.
func (m member) writeCopyRecord(ctx context.Context, sourceDirectory location.Directory) (isWritten bool, _ error) {
	record, err := newDependentRecord(m.directory, sourceDirectory, m.InstanceID)
	if err == nil {
		// The write would create a removed directory again.
		err = m.checkCopiedIn(ctx, sourceDirectory)
	}
	if err == nil {
		err = record.writeFile(ctx, sourceDirectory, record.getCopyFileName())
	}
	if err == nil || isUnwritable(err) || errors.Is(err, fs.ErrNotExist) {
		return err == nil, nil
	}
	return false, fmt.Errorf("record the copy in its source %s: %w", sourceDirectory, err)
}

func (r dependentRecord) getCopyFileName() string {
	return copyFilePrefix + strings.TrimPrefix(r.getFileName(), dependentFilePrefix)
}

// readInterruptedInstanceID returns the InstanceID of the incomplete backup in directory, whose files are names.
// It returns "" if that is unknown, if another program wrote the files, or if they record an increment or a copy.
func readInterruptedInstanceID(ctx context.Context, directory location.Directory, names []string) string {
	if !slices.Contains(names, manifestFileName) ||
		slices.ContainsFunc(names, func(name string) bool { return name != sourceFileName && recordFilePattern.MatchString(name) }) {
		return ""
	} else if encoded, err := location.ReadFile(ctx, directory, manifestFileName); err != nil {
		return ""
	} else if manifest, err := decodeManifest(encoded); err == nil && (member{manifest, directory}).checkInstanceID(ctx) == nil {
		return manifest.InstanceID
	}
	return ""
}

// replaceCopyRecord records the copy in its source. Only then does it delete the record of an interrupted
// merge into the same directory, so the source always has one.
func (w *Writer) replaceCopyRecord(ctx context.Context, manifest *Manifest) error {
	isWritten, err := member{manifest, w.directory}.writeCopyRecord(ctx, w.sourceDirectory)
	if isWritten && w.interruptedInstanceID != "" && w.interruptedInstanceID != manifest.InstanceID {
		if record, err := newDependentRecord(w.directory, w.sourceDirectory, w.interruptedInstanceID); err == nil {
			_ = w.sourceDirectory.RemoveFile(ctx, record.getCopyFileName()) // One that remains only keeps backups.
		}
	}
	return err
}

// isUnwritable reports whether err is that of a write to a read-only or full directory.
func isUnwritable(err error) bool {
	return location.IsPermissionError(err) || location.IsSpaceError(err)
}

func (r dependentRecord) writeFile(ctx context.Context, directory location.Directory, name string) error {
	content, err := fileio.MarshalRecord(r)
	if err != nil {
		return err
	}
	return location.WriteBytes(ctx, directory, name, content)
}

// openSource returns the resolved directory that sourceFileName in directory refers to, or nil if that
// file is absent. It fails with errMissingSource if that directory has no copy of m.
func (m member) openSource(ctx context.Context, directory location.Directory) (source location.Directory, _ error) {
	record, err := readDependentRecord(ctx, directory, sourceFileName)
	if err == nil {
		source, err = location.OpenReference(ctx, directory, record.Location)
	}
	if err == nil {
		source, err = location.ResolveLinks(source)
	}
	if err == nil {
		err = m.checkCopiedIn(ctx, source)
	}
	if err == nil {
		return source, nil
	} else if errors.Is(err, fs.ErrNotExist) {
		// This follows the check of the source, which a prune may have removed meanwhile.
		if _, err = location.ReadFile(ctx, directory, sourceFileName); err == nil {
			return nil, errMissingSource
		} else if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
	}
	return nil, fmt.Errorf("cannot read the merge source of %s: %w", directory, err)
}

// listSources returns the directory from which m was merged, the source of that, and so on.
// With an error, it returns those that precede the first missing or unreadable one.
func (m member) listSources(ctx context.Context) (sources []location.Directory, _ error) {
	directory, err := location.ResolveLinks(m.directory)
	if err != nil {
		return nil, err
	}
	for isVisited := map[string]bool{}; ; {
		isVisited[directory.String()] = true
		if directory, err = m.openSource(ctx, directory); directory == nil {
			return sources, err
		} else if isVisited[directory.String()] {
			return sources, errMissingSource
		}
		sources = append(sources, directory)
	}
}

// listLinkedCopies returns sources, and the other directories that were merged from d, from sources, or from
// a result. With an error, it omits those that are missing or unreadable.
func (d *PruneDecision) listLinkedCopies(ctx context.Context, sources []location.Directory) (linked []location.Directory, lastErr error) {
	linked = append([]location.Directory{d.member.directory}, sources...)
	for index := 0; index < len(linked); index++ {
		holder := linked[index]
		names, err := listRecordNames(ctx, holder, copyFilePrefix)
		if err != nil {
			lastErr = fmt.Errorf("cannot list the merged copies of %s: %w", holder, err)
		}
		for _, name := range names {
			if merged, err := findRecordedCopy(ctx, holder, name, append([]*PruneDecision{d}, d.copies...)); err != nil {
				lastErr = err
			} else if merged != nil {
				linked = appendDirectory(linked, merged.directory)
			}
		}
	}
	return linked[1:], lastErr
}

// findRecordedCopy returns the copy that the file name of holder records, which may have been renamed
// to one of candidates. It returns nil if a prune has deleted that file.
func findRecordedCopy(ctx context.Context, holder location.Directory, name string, candidates []*PruneDecision) (*member, error) {
	merged, err := findRecordOwner(ctx, name, candidates...)
	if merged == nil && err == nil {
		var recorded *PruneDecision
		if _, _, recorded, err = loadDependent(ctx, holder, name); recorded != nil {
			merged, err = findRecordOwner(ctx, name, recorded)
		}
	}
	if merged != nil {
		merged.directory, err = location.ResolveLinks(merged.directory)
	}
	if merged != nil && err == nil {
		return merged, nil
	} else if _, recordErr := location.ReadFile(ctx, holder, name); errors.Is(recordErr, fs.ErrNotExist) {
		return nil, nil //nolint:nilnil // The record no longer counts.
	} else if err = cmp.Or(err, recordErr); err != nil {
		return nil, fmt.Errorf("cannot read the merged copy that %s/%s records: %w", holder, name, err)
	}
	return nil, fmt.Errorf("%w; if it had none, delete %s/%s", errMissingCopy, holder, name)
}

// findRecordOwner returns the candidate that the file name of a source records, or nil. A copy of it by
// another program does not count.
func findRecordOwner(ctx context.Context, name string, candidates ...*PruneDecision) (owner *member, _ error) {
	for _, candidate := range candidates {
		stored := candidate.getStoredMember()
		if stored.InstanceID == "" || !strings.HasSuffix(name, dependentRecord{ID: stored.InstanceID}.getFileSuffix()) {
			continue
		} else if err := stored.checkInstanceID(ctx); err == nil {
			return &stored, nil
		} else if !errors.Is(err, errForeignCopy) {
			return nil, err
		}
	}
	return owner, nil
}

// getStoredMember also has the manifest of a partly removed backup.
func (d *PruneDecision) getStoredMember() member {
	return member{cmp.Or(d.removedManifest, d.member.Manifest), d.member.directory}
}

// appendDirectory adds directory unless directories has it.
func appendDirectory(directories []location.Directory, directory location.Directory) []location.Directory {
	if slices.ContainsFunc(directories, func(other location.Directory) bool { return other.String() == directory.String() }) {
		return directories
	}
	return append(directories, directory)
}

// checkCopiedIn fails with fs.ErrNotExist if directory has no complete copy of m.
func (m member) checkCopiedIn(ctx context.Context, directory location.Directory) error {
	manifest, err := ReadManifest(ctx, directory)
	if err == nil && (manifest.ID != m.ID || manifest.Partition != m.Partition) {
		return fs.ErrNotExist
	}
	return err
}

// computeInstanceID returns a value that differs in each copy of m.
func (m member) computeInstanceID(ctx context.Context) (string, error) {
	fileName := ""
	if len(m.Files) > 0 {
		fileName = m.Files[0].Name
	}
	instanceID, err := location.GetInstanceID(ctx, m.directory, fileName)
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(instanceID))), err
}

// checkInstanceID fails with errForeignCopy unless m has the files that its writer created.
func (m member) checkInstanceID(ctx context.Context) error {
	instanceID, err := m.computeInstanceID(ctx)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && instanceID != m.InstanceID) {
		return errForeignCopy
	}
	return err
}

// checkOriginals fails with errForeignCopy if another program has written the backup in one of directories.
func checkOriginals(ctx context.Context, directories ...location.Directory) error {
	for _, directory := range directories {
		manifest, err := ReadManifest(ctx, directory)
		if err == nil {
			err = member{manifest, directory}.checkInstanceID(ctx)
		}
		if errors.Is(err, errForeignCopy) {
			return err
		} else if err != nil {
			return fmt.Errorf("cannot read %s: %w", directory, err)
		}
	}
	return nil
}

// checkReplacement fails unless directory has an intact chain for the backup of d, which does not
// depend on the files of d.
func (d *PruneDecision) checkReplacement(ctx context.Context, directory location.Directory) error {
	reader, err := Open(ctx, directory)
	switch {
	case err != nil:
		return err
	case reader.ID != d.ID || reader.Partition != d.member.Partition:
		return fmt.Errorf("the backup %s has replaced it", reader.ID)
	case reader.chain[len(reader.chain)-1].Base.ID == d.BaseID:
		return errors.New("it may be another path to the same files")
	}
	for _, part := range reader.chain {
		if err := d.verifier.checkMember(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

// findUnreliableCopy returns why a copy that stays cannot replace d, or "" if each can.
func (d *PruneDecision) findUnreliableCopy(ctx context.Context) (reason string) {
	for _, kept := range d.copies {
		if kept.Action == ActionRemove || (kept.isExternal && !kept.isNeededBase) {
			continue
		} else if err := d.checkReplacement(ctx, kept.member.directory); err != nil {
			return fmt.Sprintf("its copy %s stays, and cannot replace it: %v", kept.Location, err)
		}
	}
	return ""
}

// findServingCopy returns the base of the increment if that is a copy of d that has its record, and
// can replace d. Otherwise it returns nil.
func (d *PruneDecision) findServingCopy(ctx context.Context, increment *PruneDecision) location.Directory {
	base, err := location.OpenReference(ctx, increment.member.directory, increment.member.Base.Location)
	if err != nil {
		return nil
	}
	record, err := newDependentRecord(increment.member.directory, base, increment.ID)
	if err == nil {
		_, err = readDependentRecord(ctx, base, record.getFileName())
	}
	if err != nil || d.checkReplacement(ctx, base) != nil {
		return nil
	}
	return base
}
