package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

// backupScan finds the backups under a root, those behind its symbolic links, and the bases of both.
type backupScan struct {
	// root is resolved, as are the keys of isVisited.
	root      location.Directory
	isVisited map[string]bool
	decisions []*PruneDecision
}

func findBackups(ctx context.Context, root location.Directory) ([]*PruneDecision, error) {
	resolvedRoot, err := location.ResolveLinks(root)
	if err != nil {
		return nil, err
	}
	scan := &backupScan{root: resolvedRoot, isVisited: map[string]bool{}}
	if err := scan.visitTree(ctx, root); err != nil {
		return nil, err
	}
	// Each visit may add a decision.
	for index := 0; index < len(scan.decisions); index++ {
		if increment := scan.decisions[index].member; increment.IsIncrement() {
			// Without its base, the increment does not count as restorable.
			if directory, err := location.OpenReference(ctx, increment.directory, increment.Base.Location); err == nil {
				_, _ = scan.visitDirectory(ctx, directory)
			}
		}
	}
	for _, decision := range scan.decisions {
		if name := strings.TrimPrefix(decision.Location, resolvedRoot.String()); name == "" {
			decision.Location = root.String()
		} else if !decision.isExternal {
			decision.Location = root.GetSubdirectory(strings.TrimPrefix(name, "/")).String()
		}
	}
	return scan.decisions, nil
}

// isWithin requires resolved directories.
func isWithin(root, directory location.Directory) bool {
	return strings.HasPrefix(directory.String()+"/", strings.TrimSuffix(root.String(), "/")+"/")
}

func (s *backupScan) visitTree(ctx context.Context, directory location.Directory) error {
	entries, err := s.visitDirectory(ctx, directory)
	for _, entry := range entries {
		if err == nil && entry.IsDir() && entry.Name() != "lost+found" {
			err = s.visitTree(ctx, directory.GetSubdirectory(entry.Name()))
		}
	}
	return err
}

// visitDirectory returns the entries of a directory that it has not visited before.
func (s *backupScan) visitDirectory(ctx context.Context, directory location.Directory) ([]fs.FileInfo, error) {
	resolved, err := location.ResolveLinks(directory)
	if err != nil || s.isVisited[resolved.String()] {
		return nil, err
	}
	s.isVisited[resolved.String()] = true
	// A link may lead to the same directory, and be broken by the time of its removal.
	decision, entries, err := loadDirectory(ctx, resolved)
	if err != nil {
		return nil, fmt.Errorf("%s may need other backups, so none is removed: %w", directory, err)
	} else if decision != nil {
		decision.root, decision.isExternal = s.root, !isWithin(s.root, resolved)
		s.decisions = append(s.decisions, decision)
	}
	return entries, nil
}

// loadDirectory returns no decision if directory has no backup. It fails if the base of a backup
// cannot be determined.
func loadDirectory(ctx context.Context, directory location.Directory) (*PruneDecision, []fs.FileInfo, error) {
	entries, err := directory.ListEntries(ctx)
	if err != nil {
		return nil, nil, err
	}
	hasFile := func(name string) bool {
		return slices.ContainsFunc(entries, func(entry fs.FileInfo) bool { return entry.Name() == name && !entry.IsDir() })
	}
	d := &PruneDecision{Location: directory.String(), member: member{&Manifest{}, directory}, hasRemovalFile: hasFile(removalFileName)}
	switch {
	case hasFile(checksumFileName) && hasFile(manifestFileName):
		if d.member.Manifest, err = ReadManifest(ctx, directory); err != nil {
			return nil, nil, err
		} else if _, err := openMember(ctx, directory); err != nil {
			d.Problem = err.Error()
		}
	case hasFile(markerFileName):
		d.Problem = "the backup is running or was interrupted"
		if d.member.Manifest, err = readUnfinishedManifest(ctx, directory); err != nil {
			return nil, nil, err
		}
	case hasFile(manifestFileName):
		encoded, err := location.ReadFile(ctx, directory, manifestFileName)
		if err != nil {
			return nil, nil, err
		}
		manifest, err := decodeManifest(encoded)
		if err != nil || manifest.ID == "" {
			return nil, entries, nil //nolint:nilerr // The file is that of another program.
		} else if d.isPartlyRemoved = d.hasRemovalFile; !d.isPartlyRemoved {
			d.member.Manifest, d.Problem = manifest, "the backup is incomplete: "+checksumFileName+" is missing"
		} else {
			d.removedManifest = manifest
		}
	case d.hasRemovalFile && !slices.ContainsFunc(entries, isForeignEntry):
		d.isPartlyRemoved = true
	default:
		return nil, entries, nil
	}
	d.ID, d.BaseID, d.Snapshot, d.ByteCount = d.member.ID, d.member.Base.ID, d.member.Snapshot, d.member.CountBytes()
	return d, entries, nil
}

// isForeignEntry reports whether entry is anything but a remnant of a removal.
func isForeignEntry(entry fs.FileInfo) bool {
	if entry.Name() == removalFileName {
		return entry.Size() > 0
	}
	return entry.IsDir() || !isContentFileName(entry.Name())
}

// readUnfinishedManifest returns the base, the partition and the snapshot, as far as the journal has them.
func readUnfinishedManifest(ctx context.Context, directory location.Directory) (*Manifest, error) {
	checkpoint, err := readUnverifiedCheckpoint(ctx, directory)
	if errors.Is(err, fs.ErrNotExist) {
		// The backup has been completed since the listing.
		return ReadManifest(ctx, directory)
	} else if err != nil {
		return nil, err
	} else if checkpoint != nil {
		return &Manifest{Base: checkpoint.Base, Partition: checkpoint.Share.GetStoredPartition(), Snapshot: api.BackupSnapshot{Token: checkpoint.Plan.Snapshot}}, nil
	}
	// Release v0.4.0 names no base during its first pass. Once it is interrupted, it needs none.
	_, unlock, err := directory.Lock(ctx)
	if err != nil {
		return nil, err
	}
	unlock()
	return &Manifest{}, nil
}
