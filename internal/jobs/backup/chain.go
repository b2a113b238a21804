package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/internal/jobs/location"
)

// A chain is a full backup and the increments that follow it. It reads as the full backup
// of its last snapshot, whose row files are merged as they are read.

// ErrBrokenChain reports an increment whose base is missing or unusable.
var ErrBrokenChain = errors.New("a part of the chain is missing")

// member is one directory of a chain.
type member struct {
	*Manifest
	directory location.Directory
}

// Open refuses a backup if it or one of its bases is incomplete, lacks a file or a part of one, has
// another format version, or has a damaged manifest. Only ReadChunks checks the content of files.
// A base is one of movedBases, or else where its increment has recorded it.
func Open(ctx context.Context, directory location.Directory, movedBases ...location.Directory) (*Reader, error) {
	last, err := openMember(ctx, directory)
	if err != nil {
		return nil, err
	}
	candidates := make([]member, len(movedBases))
	for index, moved := range movedBases {
		if candidates[index], err = openMember(ctx, moved); err != nil {
			return nil, fmt.Errorf("base %s: %w", moved, err)
		}
	}
	chain := []member{last}
	for chain[0].IsIncrement() {
		base, err := chain[0].openBase(ctx, candidates)
		if err != nil {
			return nil, err
		}
		chain = slices.Insert(chain, 0, base)
	}
	return newReader(chain), nil
}

func newReader(chain []member) *Reader {
	last := chain[len(chain)-1]
	manifest := *last.Manifest
	if len(chain) > 1 {
		manifest.Base = BaseReference{}
		manifest.Files = append(slices.DeleteFunc(slices.Clone(last.Files), File.hasRows), planMergedFiles(chain)...)
	}
	return &Reader{Manifest: &manifest, chain: chain}
}

func openMember(ctx context.Context, directory location.Directory) (member, error) {
	sizeByName, err := listFileSizes(ctx, directory)
	if err != nil {
		return member{}, err
	}
	manifest, err := ReadManifest(ctx, directory)
	if err != nil {
		return member{}, err
	}
	return member{manifest, directory}, checkFileSizes(manifest.Files, sizeByName)
}

func checkFileSizes(files []File, sizeByName map[string]int64) error {
	for _, file := range files {
		if size, exists := sizeByName[file.Name]; !exists {
			return fmt.Errorf("the backup is incomplete: %s is missing", file.Name)
		} else if size != file.ByteCount {
			return fmt.Errorf("the backup is damaged: %s has %d bytes, expected %d", file.Name, size, file.ByteCount)
		}
	}
	return nil
}

func (m member) isBaseOf(increment member) bool {
	// The order of the snapshots excludes a cycle.
	return m.ID == increment.Base.ID && m.Partition == increment.Partition && m.Snapshot.Timestamp() < increment.Snapshot.Timestamp()
}

func (m member) openBase(ctx context.Context, candidates []member) (member, error) {
	if index := slices.IndexFunc(candidates, func(candidate member) bool { return candidate.isBaseOf(m) }); index >= 0 {
		return candidates[index], nil
	}
	directory, err := location.OpenReference(ctx, m.directory, m.Base.Location)
	if err != nil {
		return member{}, err
	}
	base, err := openMember(ctx, directory)
	if err == nil && !base.isBaseOf(m) {
		err = fmt.Errorf("it holds partition %s of the backup %s instead", base.Partition, base.ID)
	}
	if err != nil {
		return member{}, fmt.Errorf("%w: %s needs the backup %s in %s: %w", ErrBrokenChain, m.directory, m.Base.ID, directory, err)
	}
	return base, nil
}

// planMergedFiles cuts the rows of a chain where the files of its full backup start, so that each
// of those is read once, and where its increments have added more than the largest file has.
// The sizes of a result are those of the files that start in it.
func planMergedFiles(chain []member) (merged []File) {
	type source struct {
		File
		start  string
		isFull bool
	}
	var sources []source
	var maxFileBytes int64
	for index, member := range chain {
		for _, file := range member.Files {
			if file.hasRows() {
				sources, maxFileBytes = append(sources, source{file, file.rows.start, index == 0}), max(maxFileBytes, file.ByteCount)
			}
		}
	}
	slices.SortStableFunc(sources, func(first, second source) int { return cmp.Compare(first.start, second.start) })
	merged = []File{{rows: chain[0].Range.getSpan()}}
	for _, next := range sources {
		last := &merged[len(merged)-1]
		if last.ByteCount > 0 && next.start > last.rows.start && (next.isFull || last.ByteCount >= 2*maxFileBytes) {
			rest := File{rows: span{next.start, last.rows.end}}
			last.rows.end = next.start
			merged = append(merged, rest)
			last = &merged[len(merged)-1]
		}
		last.ByteCount, last.ChunkCount = last.ByteCount+next.ByteCount, last.ChunkCount+next.ChunkCount
	}
	for index := range merged {
		file := &merged[index]
		file.Range = file.rows.encode()
		// The receipt of a restore has the name, which must not stand for other rows in another copy of the chain.
		file.Name = fmt.Sprintf("%s-%06d-%.4x%s", RowFilePrefix, index, sha256.Sum256([]byte(file.Range)), chunkFileSuffix)
	}
	return merged
}

// GetBaseName returns the argument of Writer.WriteFile that gives the name of f.
func (f File) GetBaseName() string { return strings.TrimSuffix(f.Name, chunkFileSuffix) }

func (f File) hasRows() bool { return strings.HasPrefix(f.Name, RowFilePrefix) }

// CountBackups returns the length of the chain.
func (r *Reader) CountBackups() int { return len(r.chain) }
