package metadata

import (
	"context"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// cursorParallelism bounds the ranges that one call of AdvanceCursors scans at once.
const cursorParallelism = 8

// CreateCursors writes a cursor for each range of pages. Its row in MetadataTable is rowPrefix and
// the end of the range, and its value is the start of the part that remains. The last step deletes it.
func CreateCursors(ctx context.Context, cluster *client.Client, transaction client.ReadWriter, rowPrefix string) error {
	ranges, err := cluster.ListRanges(ctx, schema.PageTable)
	for _, rows := range ranges {
		transaction.Set(client.Key{Table: schema.MetadataTable, Row: rowPrefix + rows.End, Column: schema.ValueColumn}, []byte(rows.Start))
	}
	return err
}

// ListCursors returns the remaining results of CreateCursors.
func ListCursors(ctx context.Context, reader client.Reader, rowPrefix string) ([]client.Cell, error) {
	return schema.CollectRows(reader.Scan(ctx, client.NewPrefixRange(schema.MetadataTable, rowPrefix)))
}

// AdvanceCursors calls runStep for each of cursors until it reports the end of that range.
func AdvanceCursors(ctx context.Context, cursors []client.Cell, runStep func(ctx context.Context, cursorKey client.Key) (hasMore bool, _ error)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cursorParallelism)
	// A random order gives concurrent calls different ranges.
	for _, index := range rand.Perm(len(cursors)) {
		group.Go(func() (err error) {
			for hasMore := true; hasMore && err == nil; {
				hasMore, err = runStep(ctx, cursors[index].Key)
			}
			return err
		})
	}
	return group.Wait()
}
