package input

import (
	"archive/zip"
	"context"
	"errors"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/crawl"
)

const (
	zipMagic = "PK\x03\x04"
	// maxArchiveDepth allows a collection: a WACZ file of WACZ files.
	maxArchiveDepth = 2
)

var crawlEntryPattern = regexp.MustCompile(`(?i)^archive/|\.warc(\.gz|\.zst)?$|\.wacz$`)

var errUnconfirmedEntry = crawl.NewRejection(crawl.ReasonInvalidCompression,
	"entry is not read, because it follows damage or an unknown compression method in the ZIP archive and may be part of a download; extract it if the archive is complete")

// splitArchive adds the records of the ZIP file input, each entry as an input of its own.
func (s *splitter) splitArchive(ctx context.Context, input source) error {
	file, err := input.readAll()
	if err != nil {
		return err
	}
	archive, err := openArchive(file)
	if isReadError(err) || errors.Is(err, errLargeZIPDirectory) {
		return err
	} else if err != nil {
		return crawl.NewRejection(crawl.ReasonUnsupportedFormat, "input is a ZIP archive whose directory is missing or corrupt, as after an incomplete download: %w", err)
	}
	entries := selectEntries(archive.File)
	if len(entries) == 0 {
		return crawl.NewRejection(crawl.ReasonUnsupportedFormat, "input is a ZIP archive that is not a WACZ file with WARC files; extract its files")
	}
	isOwn, err := findOwnEntries(file, archive.File)
	if err != nil {
		return err
	} else if len(isOwn) == 0 {
		return crawl.NewRejection(crawl.ReasonUnsupportedFormat, "input is a ZIP archive whose directory does not describe its start, as after an incomplete download")
	}
	for _, entry := range entries {
		nested := &splitter{pipeline: s.pipeline, entryNames: append(slices.Clone(s.entryNames), entry.Name), onProgress: func(int64) {}}
		fault := errUnconfirmedEntry
		if isOwn[entry] {
			fault = nested.splitEntry(ctx, file, entry, s.onProgress)
		}
		if err := nested.reportFault(ctx, fault); err != nil {
			return err
		}
	}
	return nil
}

// selectEntries returns the crawl data of a WACZ file, without its indexes and page
// lists. Of another ZIP file it returns all files or none.
func selectEntries(entries []*zip.File) []*zip.File {
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry *zip.File) bool {
		return strings.HasSuffix(entry.Name, "/") || strings.HasPrefix(path.Base(entry.Name), ".")
	})
	if slices.ContainsFunc(entries, func(entry *zip.File) bool { return path.Base(entry.Name) == "datapackage.json" }) {
		return slices.DeleteFunc(entries, func(entry *zip.File) bool { return !crawlEntryPattern.MatchString(entry.Name) })
	}
	// In another ZIP file, any entry that was left out might have had records.
	if len(entries) > 1 && slices.ContainsFunc(entries, func(entry *zip.File) bool { return !crawlEntryPattern.MatchString(entry.Name) }) {
		return nil
	}
	return entries
}

// splitEntry calls onProgress with offsets in archive.
func (s *splitter) splitEntry(ctx context.Context, archive io.ReaderAt, entry *zip.File, onProgress func(offset int64)) error {
	startOffset, err := entry.DataOffset()
	if err != nil {
		return err
	}
	stored := io.NewSectionReader(archive, startOffset, int64(entry.CompressedSize64))
	defer onProgress(startOffset + stored.Size())
	head := make([]byte, len(gzipMagic))
	// The members of a gzip file have their own checksums, which confine damage to one.
	if _, err := stored.ReadAt(head, 0); err != nil || entry.Method != zip.Store || string(head) != gzipMagic {
		if err := verifyEntry(entry); err != nil {
			return err
		}
	}
	if entry.Method == zip.Store {
		s.onProgress = func(offset int64) { onProgress(startOffset + offset) }
		return s.splitInput(ctx, stored)
	}
	content, err := entry.Open()
	if err != nil {
		return err
	}
	defer content.Close()
	return s.splitInput(ctx, content)
}

func verifyEntry(entry *zip.File) error {
	content, err := entry.Open()
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = io.Copy(io.Discard, content)
	return err
}
