package transfer

import (
	"context"
	"slices"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/lsm/table"
)

// RepairFile replaces the damaged parts of a local file by those of source.
func RepairFile(ctx context.Context, d *lsm.Directory, file table.FileDescriptor, source Source) error {
	fetchItem := func(request Request) ([]byte, error) {
		var sink itemSink
		err := source.ReadFile(ctx, request, &sink)
		return sink.item, err
	}
	indexBlock, err := fetchItem(Request{Content: file.Content, NeedsIndex: true})
	if err != nil {
		return err
	}
	return d.RepairFile(file.Number, indexBlock, func(index int) ([]byte, error) {
		return fetchItem(Request{Content: file.Content, FirstSection: index, SectionCount: 1})
	})
}

// itemSink is the Sink of a request for only the index or one section.
type itemSink struct{ item []byte }

func (s *itemSink) WriteIndex(block []byte) error { return s.WriteSection(block) }

func (s *itemSink) WriteSection(data []byte) error {
	s.item = slices.Clone(data)
	return nil
}
