package linkindex

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: schema.MaxBatchVersionBytes is checked only after the worker holds all versions.
func TestOversizedBatchIsRejectedBeforeAllVersionsAreRead(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		nodes := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		f, links := openFixture(t, nodes), buildLinks(15_000, "a", 800, 200)
		var rows []string
		// The pages are in all three shards.
		for _, host := range []string{"a.com", "b.com", "s.com", "t.com", "a.org"} {
			url := fmt.Sprintf("http://%s/", host)
			f.writeChanges(&crawl.Change{URL: url, FetchedAt: time.Unix(1, 0), Kind: crawl.KindLive, Links: links})
			rows = append(rows, schema.EncodeURLKey(url))
		}
		var receivedBytes atomic.Int64
		index := openHookedIndex(t, nodes, func(message any) {
			if batch, isBatch := message.(*pb.ResponseBatch); isBatch {
				receivedBytes.Add(int64(batch.SizeVT()))
			}
		})
		transaction, err := index.cluster.Begin(t.Context())
		require.NoError(t, err)
		require.ErrorIs(t, index.indexer.IndexPages(t.Context(), transaction, rows), client.ErrTooLarge)
		require.Less(t, receivedBytes.Load(), int64(schema.MaxBatchReadBytes+crawl.MaxLinkBytesPerPage))
	})
}

// writeByteCounter counts the values of Copy, by which blocks rewrite a version, and drops all writes.
type writeByteCounter struct {
	discardingWriter
	byteCount int
}

func (c *writeByteCounter) Copy(source client.Cell, _ string) { c.byteCount += len(source.Value) }

// Failure: the versions that a block rewrites do not count toward schema.MaxBatchWriteBytes.
func TestRewrittenVersionsCountTowardWritesOfBatch(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		links := buildLinks(15_000, "a", 800, 200)
		require.NoError(t, f.index.sweeper.BeginBlockChange(t.Context(), Block{Kind: BlockURL, Pattern: links[0].URL}, BlockApplying))
		var rows []string
		var cells []client.Cell
		for _, url := range []string{"http://a.com/", "http://b.com/"} {
			version := client.Cell{Key: client.Key{Table: schema.PageTable, Row: schema.EncodeURLKey(url), Column: schema.SourceColumn}, Exists: true}
			version.Value = schema.EncodePage(&crawl.Change{URL: url, FetchedAt: time.Unix(1, 0), Kind: crawl.KindLive, Links: links})
			rows, cells = append(rows, version.Row), append(cells, version, version)
		}
		transaction, err := f.cluster.Begin(t.Context())
		require.NoError(t, err)
		counter := &writeByteCounter{discardingWriter: discardingWriter{transaction}}
		require.ErrorIs(t, f.index.indexer.IndexVersions(t.Context(), counter, rows, cells), client.ErrTooLarge)
		require.LessOrEqual(t, counter.byteCount, schema.MaxBatchWriteBytes/2)
		require.NoError(t, f.index.indexer.IndexVersions(t.Context(), counter, rows[1:], cells[2:]))
	})
}
