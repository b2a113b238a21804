package export

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/base/fileio"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

// An export replaces only the files that an export has written, since a crawl may have the same names.

const (
	// RecordName is the file that lists what exports have written to its directory.
	RecordName = ".cutwater-export-files"
	headBytes  = 64 << 10
	// checksumStepBytes are read between two checks for cancellation, which a local file ignores.
	checksumStepBytes = 64 << 20
)

// exportRecord lists the files that exports have published, or were about to publish.
type exportRecord struct{ Files []exportedFile }

type exportedFile struct {
	Name      string
	ByteCount int64
	// Checksum is the CRC-32 of the whole file.
	Checksum uint32
}

// listOwnedFiles fails if directory has a file with one of the names of options.Format that no export wrote.
// It returns those that exist, and the recorded files of other formats. uncertain has those that only their layout
// attributes to an export: an unrecorded pages.jsonl, and the views that differ from their record.
// Unless verifiesChecksums is set, a file with a recorded length counts as unchanged, and the results have no Checksum.
func listOwnedFiles(ctx context.Context, directory location.Directory, options api.ExportOptions, verifiesChecksums bool) (owned, uncertain []exportedFile, _ error) {
	var record exportRecord
	if content, err := location.ReadFile(ctx, directory, RecordName); err == nil {
		_ = fileio.UnmarshalRecord(content, &record) // A damaged record counts as absent.
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	names := options.Format.ListFiles()
	owned = slices.DeleteFunc(slices.Clone(record.Files), func(file exportedFile) bool { return slices.Contains(names, file.Name) })
	otherFormatCount := len(owned)
	// An export by v0.4.0 leaves the record of an earlier one. Its views reveal that the record is outdated.
	hasRecord := otherFormatCount < len(record.Files)
	hasValidRecord, hasUnrecordedPages := hasRecord, false
	for _, name := range names {
		file, head, tail, err := inspectExportFile(ctx, directory, name, verifiesChecksums)
		if errors.Is(err, fs.ErrNotExist) || location.IsPlaceholder(head) {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		switch {
		case slices.ContainsFunc(record.Files, func(recorded exportedFile) bool {
			return recorded.Name == name && recorded.ByteCount == file.ByteCount && (!verifiesChecksums || recorded.Checksum == file.Checksum)
		}):
		case !hasExportLayout(name, head, tail):
			return nil, nil, newForeignFileError(name)
		case name != api.FilePages:
			if hasValidRecord = false; hasRecord && file.ByteCount > 0 {
				uncertain = append(uncertain, file)
			}
		case file.ByteCount > 0:
			hasUnrecordedPages, uncertain = true, append(uncertain, file)
		}
		owned = append(owned, file)
	}
	if hasUnrecordedPages && hasValidRecord {
		return nil, nil, fmt.Errorf("%w; if v0.4.0 exported it, delete %s", newForeignFileError(api.FilePages), RecordName)
	}
	// Exported pages are in the input format. They are likely those of an export only if views are
	// beside them, and if this export, which repeats that one, selects them.
	if hasUnrecordedPages && (len(owned) == otherFormatCount+1 || (options.Files != "" && !strings.Contains(options.Files, "pages"))) {
		return nil, nil, newForeignFileError(api.FilePages)
	}
	return owned, uncertain, nil
}

func newForeignFileError(name string) error {
	return fmt.Errorf("the export would delete %s, which is not known to be the unchanged file of an export; move that file, or use another --output-dir", name)
}

// inspectExportFile returns up to headBytes of each end of a file. If computesChecksum is set, it reads all of it.
func inspectExportFile(ctx context.Context, directory location.Directory, name string, computesChecksum bool) (_ exportedFile, head, tail []byte, _ error) {
	file, err := directory.OpenFile(ctx, name)
	if err != nil {
		return exportedFile{}, nil, nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return exportedFile{}, nil, nil, err
	}
	head, headErr := io.ReadAll(io.NewSectionReader(file, 0, headBytes))
	checksum := crc32.NewIEEE()
	for copiedBytes := int64(0); computesChecksum && copiedBytes < info.Size(); copiedBytes += checksumStepBytes {
		_, err := io.CopyN(checksum, file, min(checksumStepBytes, info.Size()-copiedBytes))
		if err = cmp.Or(context.Cause(ctx), err); err != nil {
			return exportedFile{}, nil, nil, fmt.Errorf("read the earlier %s: %w", name, err)
		}
	}
	tail, tailErr := io.ReadAll(io.NewSectionReader(file, max(0, info.Size()-headBytes), headBytes))
	return exportedFile{name, info.Size(), checksum.Sum32()}, head, tail, errors.Join(headErr, tailErr)
}

const jsonStringPattern = `"(?:[^"\\]|\\.)*"`

// firstLinePatterns match the start of the files of releases up to v0.4.0, which wrote no exportRecord.
var firstLinePatterns = map[string]string{
	api.FileInlinkCounts: `^\{"target":` + jsonStringPattern + `,"count":`,
	api.FileInlinks:      `^\{"target":` + jsonStringPattern + `,"source":`,
	api.FileClusters:     `^\{"content_hash":` + jsonStringPattern + `,"size":`,
	api.FileDomains:      `^\{"domain":` + jsonStringPattern + `,(?:"referring_domains":-?\d+,)?"pages":-?\d+,"outlinks":`,
	api.FileLinkFeatures: `^\{"target":` + jsonStringPattern + `,"external_inlinks":`,
	api.FileDomainLinks:  `^\{"source_domain":` + jsonStringPattern + `,"target_domain":`,
	api.FilePages:        `^\{"url":` + jsonStringPattern + `,"fetched_at":"`,
}

// hasExportLayout reports whether a file that has no record is like those of an export.
func hasExportLayout(name string, head, tail []byte) bool {
	pattern, isJSONLines := firstLinePatterns[name]
	if !isJSONLines {
		return len(head) == 0 || bytes.Contains(tail, []byte("cutwater.snapshot"))
	}
	// In a string, the quotes would be escaped.
	hasHTML := bytes.Contains(head, []byte(`"html":`)) || bytes.Contains(tail, []byte(`"html":`))
	return len(head) == 0 || (regexp.MustCompile(pattern).Match(head) && !hasHTML)
}

// preserveFile copies a file to a hidden name, which ingest ignores.
func (j *Job) preserveFile(ctx context.Context, preserved exportedFile) error {
	file, err := j.Directory.OpenFile(ctx, preserved.Name)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	copyName := fmt.Sprintf(".replaced-%d-%08x-%s", preserved.ByteCount, preserved.Checksum, preserved.Name)
	if err := j.Directory.WriteFile(ctx, copyName, file); err != nil {
		return err
	}
	j.Notify("no export has recorded the earlier %s, so it is kept as %s/%s; delete that if an export wrote it",
		preserved.Name, j.Directory, copyName)
	return nil
}

// buildRecord returns the record that must precede the publication of staged. It lists the earlier files too,
// since an interrupted publication leaves some of them.
func (j *Job) buildRecord(ctx context.Context, staged []location.Staged) ([]byte, error) {
	files, uncertain, err := listOwnedFiles(ctx, j.Directory, j.Options, true)
	// The files of an export that has overtaken this one may differ from the record that was read.
	if err = cmp.Or(j.fileSet.CheckCurrent(ctx), err); err != nil {
		return nil, err
	}
	for _, file := range uncertain {
		if err := j.preserveFile(ctx, file); err != nil {
			const advice = "if an export wrote it, delete it instead"
			return nil, fmt.Errorf("copy %s before it is replaced (%s): %w", file.Name, advice, err)
		}
	}
	for _, file := range staged {
		files = append(files, exportedFile{file.Name, file.ByteCount, file.Checksum})
	}
	return fileio.MarshalRecord(exportRecord{files})
}
