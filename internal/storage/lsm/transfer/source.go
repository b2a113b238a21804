// Package transfer copies the files of a tree to another directory. Files are immutable and named
// by their content, so a receiver requests only those that it lacks, from any directory that has them.
package transfer

import (
	"context"
	"fmt"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

// ErrFileNotFound is the error of a Source that has no file with the requested content.
var ErrFileNotFound = fmt.Errorf("%w: the source lacks the file", table.ErrIncompleteTransfer)

// Request selects at most SectionCount of the sections of Content, after skipping FirstSection of them.
type Request struct {
	table.Content
	FirstSection, SectionCount int
	NeedsIndex                 bool
}

// Sink receives a file. It may modify its arguments, and does not retain them.
type Sink interface {
	// WriteIndex is called first, if the request has NeedsIndex.
	WriteIndex(block []byte) error
	WriteSection(data []byte) error
}

// Source is a directory of another node.
type Source interface {
	// ReadFile returns an error of sink unchanged.
	ReadFile(ctx context.Context, request Request, sink Sink) error
}

// LocalSource serves the files of a directory, with their blocks as they are stored.
type LocalSource struct{ Directory *lsm.Directory }

// ReadFile implements Source.
func (s LocalSource) ReadFile(_ context.Context, request Request, sink Sink) (err error) {
	f := s.Directory.FindFile(request.Content)
	if f == nil {
		return ErrFileNotFound
	}
	defer f.Release()
	sections, indexBlock := f.SelectSections(request.Content)
	if request.NeedsIndex {
		if err := sink.WriteIndex(indexBlock); err != nil {
			return err
		}
	}
	sections = sections[min(request.FirstSection, len(sections)):]
	var buffer []byte
	for _, section := range sections[:min(request.SectionCount, len(sections))] {
		if buffer, err = f.ReadSection(section, buffer); err != nil {
			return err
		}
		if err := sink.WriteSection(buffer); err != nil {
			return err
		}
	}
	return nil
}
