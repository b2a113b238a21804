package backup

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/internal/jobs/location"
)

// releaseCopies removes d, whose removal can no longer be canceled, from the links between its copies.
// The new source of those is the source of d, or else one of them that has all records of d.
//
// The last link to d is deleted only once all copies are linked without d. If one is missing or unwritable,
// that link remains, and keeps the others. After an error, a second call continues the release.
func (d *PruneDecision) releaseCopies(ctx context.Context, decisions []*PruneDecision) error {
	removed := d.getStoredMember()
	if removed.ID == "" {
		return nil // The release has preceded the deletion of the manifest.
	}
	copies, err := removed.listDirectCopies(ctx, decisions)
	var source location.Directory
	if err == nil {
		source, err = removed.openSource(ctx, removed.directory)
	}
	switch {
	case errors.Is(err, errMissingCopy) || errors.Is(err, errMissingSource) || errors.Is(err, errForeignCopy):
		return nil
	case err != nil:
		return err
	case source != nil:
		return d.releaseToSource(ctx, copies, source)
	default:
		return removed.releaseToCopy(ctx, copies)
	}
}

// releaseToSource links copies to the source of d, and deletes the record of d there.
func (d *PruneDecision) releaseToSource(ctx context.Context, copies []member, source location.Directory) error {
	if isComplete, err := hasAllRecords(ctx, source, d.member.directory); !isComplete {
		return err
	} else if isLinked, err := relinkCopies(ctx, copies, source); !isLinked {
		return err
	}
	names, err := listRecordNames(ctx, source, copyFilePrefix)
	for _, name := range names {
		if owner, err := findRecordOwner(ctx, name, d); err != nil {
			return err
		} else if owner == nil {
			continue
		} else if err := source.RemoveFile(ctx, name); err != nil && !isUnwritable(err) {
			return err
		}
	}
	return err
}

// releaseToCopy makes the first complete one of copies that has all records of m the source of the others.
func (m member) releaseToCopy(ctx context.Context, copies []member) error {
	for index, successor := range copies {
		if err := m.checkCopiedIn(ctx, successor.directory); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		} else if isComplete, err := hasAllRecords(ctx, successor.directory, m.directory); err != nil {
			return err
		} else if !isComplete {
			continue
		} else if isLinked, err := relinkCopies(ctx, slices.Delete(copies, index, index+1), successor.directory); !isLinked {
			return err
		} else if err := successor.directory.RemoveFile(ctx, sourceFileName); !isUnwritable(err) {
			return err
		}
		break
	}
	return nil
}

// listDirectCopies returns the backups whose source is m. It looks for them at their recorded locations and
// among decisions, and fails unless it can account for each record of m.
func (m member) listDirectCopies(ctx context.Context, decisions []*PruneDecision) (copies []member, _ error) {
	candidates := slices.DeleteFunc(slices.Clone(decisions), func(decision *PruneDecision) bool { return decision.ID != m.ID })
	// These may have no record, if m was unwritable during their merge.
	for _, candidate := range candidates {
		if isDirect, err := m.isNamedAsSource(ctx, candidate.member.directory); err != nil {
			return nil, err
		} else if isDirect {
			copies = append(copies, candidate.member)
		}
	}
	names, err := listRecordNames(ctx, m.directory, copyFilePrefix)
	for _, name := range names {
		if merged, err := findRecordedCopy(ctx, m.directory, name, candidates); err != nil {
			return nil, err
		} else if merged == nil || slices.ContainsFunc(copies, func(other member) bool { return other.directory.String() == merged.directory.String() }) {
			continue
		} else if isDirect, err := m.isSourceOf(ctx, merged.directory); err != nil {
			return nil, err
		} else if isDirect {
			copies = append(copies, *merged)
		}
	}
	return copies, err
}

// isNamedAsSource reports whether sourceFileName in directory has the present location of m.
func (m member) isNamedAsSource(ctx context.Context, directory location.Directory) (bool, error) {
	actual, err := readDependentRecord(ctx, directory, sourceFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	expected, err := newDependentRecord(m.directory, directory, m.ID)
	return actual == expected, err
}

// isSourceOf reports whether the copy in directory, of which m has a record, still has m as its source.
// It fails with errForeignCopy if a copy by another program makes that ambiguous.
func (m member) isSourceOf(ctx context.Context, directory location.Directory) (bool, error) {
	if isNamed, err := m.isNamedAsSource(ctx, directory); isNamed || err != nil {
		return isNamed, err
	}
	source, err := m.openSource(ctx, directory)
	if errors.Is(err, errMissingSource) {
		return true, m.checkInstanceID(ctx) // One of the two was renamed.
	} else if source == nil {
		return false, err
	}
	// An earlier call has relinked it, or m has the record of its original.
	return false, checkOriginals(ctx, source)
}

// hasAllRecords reports whether directory has a record of each complete increment that source has one of.
func hasAllRecords(ctx context.Context, directory, source location.Directory) (bool, error) {
	names, err := listRecordNames(ctx, directory, dependentFilePrefix)
	if err != nil {
		return false, err
	}
	sourceNames, err := listRecordNames(ctx, source, dependentFilePrefix)
	return err == nil && !slices.ContainsFunc(sourceNames, func(sourceName string) bool {
		_, suffix, hasID := strings.Cut(sourceName, "_")
		return hasID && !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) })
	}), err
}

// relinkCopies makes sourceDirectory the source of copies. isLinked is false if it could not write a record.
func relinkCopies(ctx context.Context, copies []member, sourceDirectory location.Directory) (isLinked bool, _ error) {
	isLinked = true
	for _, merged := range copies {
		isRecorded, err := merged.writeCopyRecord(ctx, sourceDirectory)
		if err != nil {
			return false, err
		} else if err = writeSourceRecord(ctx, merged.directory, sourceDirectory, merged.ID); err != nil && !isUnwritable(err) {
			return false, err
		}
		isLinked = isLinked && isRecorded && err == nil
	}
	return isLinked, nil
}
