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

	"github.com/cutwater/cutwater/internal/fileio"
	"github.com/cutwater/cutwater/internal/location"
)

// The copies of a backup share its ID, so each can replace another as a base, and whatever needs
// one may need any. While one stays, prune removes another only if checkReplacement has verified it.
//
// The records of increments are those of all copies. An increment writes its record into its base
// and into the sources from which that was merged, and a merged copy consults those sources. So it
// may be removed only while they exist, or after a prune has removed them and found no record that
// the copy lacks. A copy by another program, such as cp, lacks the later records of its original
// and has no link to it, so only the operator can release it.

const (
	// sourceFileName has the dependentRecord of the source of a copy, until a prune removes that source.
	sourceFileName = "MERGED-FROM"
	// copyFilePrefix starts the name of the dependentRecord that leads from a source to its copy.
	copyFilePrefix = "MERGED-INTO-"
)

// AttachSource makes the backup a merged copy of source. No WriteFile may be in progress.
func (w *Writer) AttachSource(ctx context.Context, source *Reader) error {
	w.isCopy = true
	return linkCopy(ctx, w.directory, source.chain[len(source.chain)-1].directory, source.ID)
}

// linkCopy makes the copy in directory consult the records of that in sourceDirectory.
func linkCopy(ctx context.Context, directory, sourceDirectory location.Directory, backupID string) error {
	sourceRecord, sourceErr := newDependentRecord(sourceDirectory, directory, backupID)
	copyRecord, copyErr := newDependentRecord(directory, sourceDirectory, backupID)
	if err := errors.Join(sourceErr, copyErr); err != nil {
		return err
	} else if err := sourceRecord.writeFile(ctx, directory, sourceFileName); err != nil {
		return err
	}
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

// listSources returns the directory from which m was merged, the source of that, and so on.
// isComplete is false if one of them is gone, and was not pruned.
func (m member) listSources(ctx context.Context) (sources []location.Directory, isComplete bool) {
	directory, err := location.ResolveLinks(m.directory)
	if err != nil {
		return nil, false
	}
	for isVisited := map[string]bool{}; ; {
		isVisited[directory.String()] = true
		source, err := openRecordedDirectory(ctx, directory, sourceFileName)
		if err != nil || isVisited[source.String()] || !m.isCopiedIn(ctx, source) {
			// This follows the check of the source, which a prune may have removed meanwhile.
			return sources, !hasSourceFile(ctx, directory)
		}
		sources, directory = append(sources, source), source
	}
}

func (m member) isCopiedIn(ctx context.Context, directory location.Directory) bool {
	manifest, err := ReadManifest(ctx, directory)
	return err == nil && manifest.ID == m.ID && manifest.Partition == m.Partition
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

// isForeignCopy reports whether another program has written the backup in directory. It also returns true if it cannot tell.
func isForeignCopy(ctx context.Context, directory location.Directory) bool {
	manifest, err := ReadManifest(ctx, directory)
	if err != nil {
		return true
	}
	instanceID, err := member{manifest, directory}.computeInstanceID(ctx)
	return err != nil || instanceID != manifest.InstanceID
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

// hasAllRecords reports whether directory has a record of each complete increment that source has one of.
func hasAllRecords(ctx context.Context, directory, source location.Directory) bool {
	names, err := listRecordNames(ctx, directory, dependentFilePrefix)
	sourceNames, sourceErr := listRecordNames(ctx, source, dependentFilePrefix)
	return err == nil && sourceErr == nil && !slices.ContainsFunc(sourceNames, func(sourceName string) bool {
		_, suffix, hasID := strings.Cut(sourceName, "_")
		return hasID && !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) })
	})
}

// hasSourceFile also returns true if it cannot tell.
func hasSourceFile(ctx context.Context, directory location.Directory) bool {
	_, err := location.ReadFile(ctx, directory, sourceFileName)
	return !errors.Is(err, fs.ErrNotExist)
}

// releaseCopies deletes sourceFileName in the copies of d, whose removal can no longer be canceled.
// It looks for them at their recorded locations and among decisions. A file that remains only keeps a copy.
// A copy that lacks a record of d gets a copy with all of them as its source instead. If d has
// a source itself, that becomes the source of its copies.
func (d *PruneDecision) releaseCopies(ctx context.Context, decisions []*PruneDecision) {
	removed := member{cmp.Or(d.removedManifest, d.member.Manifest), d.member.directory}
	directory, backupID := removed.directory, removed.ID
	var successor location.Directory
	hasSource := hasSourceFile(ctx, directory)
	if hasSource {
		sources, _ := removed.listSources(ctx)
		if len(sources) == 0 || !hasAllRecords(ctx, sources[0], directory) {
			return // No directory has all records.
		}
		successor = sources[0]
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
	var unreleased []location.Directory
	for _, candidate := range candidates {
		expected, expectedErr := newDependentRecord(directory, candidate, backupID)
		switch actual, err := readDependentRecord(ctx, candidate, sourceFileName); {
		case expectedErr != nil || err != nil || actual != expected:
		case !hasSource && hasAllRecords(ctx, candidate, directory):
			successor, _ = candidate, candidate.RemoveFile(ctx, sourceFileName)
		default:
			unreleased = append(unreleased, candidate)
		}
	}
	for _, candidate := range unreleased {
		if successor != nil {
			_ = linkCopy(ctx, candidate, successor, backupID)
		}
	}
}
