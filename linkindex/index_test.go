package linkindex

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

func TestConcurrentOpensCreateOneIndex(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	indexes := make([]*Index, 6)
	var group errgroup.Group
	for position := range indexes {
		clusterClient := cluster.NewClient()
		group.Go(func() (err error) {
			indexes[position], err = Open(t.Context(), clusterClient)
			return err
		})
	}
	require.NoError(t, group.Wait())
	for _, index := range indexes {
		require.Equal(t, "example.co.uk", index.GetDomain("www.example.co.uk"))
		ranges, err := index.cluster.ListRanges(t.Context(), schema.PageTable)
		require.NoError(t, err)
		require.Len(t, ranges, 3)
	}
}

func TestOpenUsesStoredSuffixList(t *testing.T) {
	f := newFixture(t)
	f.writeCells(func(transaction client.ReadWriter) {
		transaction.Set(schema.SuffixListKey, []byte("com\nexample.com\n"))
	})
	index, err := Open(t.Context(), f.cluster)
	require.NoError(t, err)
	require.Equal(t, "b.example.com", index.GetURLDomain("http://a.b.example.com/"))
}

func TestOpenRefusesOtherSchemaVersion(t *testing.T) {
	f := newFixture(t)
	f.writeCells(func(transaction client.ReadWriter) { transaction.Set(schema.SchemaVersionKey, []byte("99")) })
	_, err := Open(t.Context(), f.cluster)
	require.ErrorIs(t, err, ErrIncompatibleSchema)
	require.ErrorContains(t, err, `"99"`)
}
