package transfer

import (
	"context"
	"errors"
	"slices"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

// RepairFile replaces the damaged parts of a local file. It requests each section by itself, from the
// first of sources that provides it, because the copies of a moved shard have only some sections.
func RepairFile(ctx context.Context, d *lsm.Directory, file table.FileDescriptor, sources ...Source) error {
	fetcher := &itemFetcher{ctx: ctx, sources: slices.Clone(sources)}
	indexBlock, err := fetcher.findIndexBlock(d, file)
	if err != nil {
		return err
	}
	return d.RepairFile(file.Number, indexBlock, func(index int) ([]byte, error) {
		return fetcher.fetchItem(Request{Content: file.SelectSection(index), SectionCount: 1})
	})
}

// itemFetcher requests single index blocks and sections.
type itemFetcher struct {
	ctx context.Context
	// sources begins with the last one that has provided an item.
	sources []Source
}

func (f *itemFetcher) fetchItem(request Request) ([]byte, error) {
	for index, source := range f.sources {
		var sink itemSink
		// A whole copy answers a request for a section beyond its end with no item.
		if err := source.ReadFile(f.ctx, request, &sink); err == nil && len(sink.item) > 0 {
			f.sources[0], f.sources[index] = source, f.sources[0]
			return sink.item, nil
		} else if err != nil && !errors.Is(err, table.ErrIncompleteTransfer) {
			return nil, err
		}
	}
	return nil, ErrFileNotFound
}

func (f *itemFetcher) fetchIndexBlock(content table.Content) ([]byte, error) {
	return f.fetchItem(Request{Content: content, NeedsIndex: true})
}

// findIndexBlock prefers the index in memory, which also has the sections that no source has.
func (f *itemFetcher) findIndexBlock(d *lsm.Directory, file table.FileDescriptor) ([]byte, error) {
	if opened := d.RetainFile(file.Number); opened != nil {
		defer opened.Release()
		_, indexBlock := opened.SelectSections(file.Content)
		return indexBlock, nil
	}
	indexBlock, err := f.fetchIndexBlock(file.Content)
	if errors.Is(err, ErrFileNotFound) {
		return table.AssembleIndexBlock(file, f.fetchIndexBlock)
	}
	return indexBlock, err
}

// itemSink is the Sink of a request for only the index or one section.
type itemSink struct{ item []byte }

func (s *itemSink) WriteIndex(block []byte) error { return s.WriteSection(block) }

func (s *itemSink) WriteSection(data []byte) error {
	s.item = slices.Clone(data)
	return nil
}
