//go:build !race

package linkindex

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/test/knownbug"
)

// readByteCounter counts the bytes of the values that BatchGet returns.
type readByteCounter struct {
	client.ReadWriter
	byteCount int
}

func (c *readByteCounter) BatchGet(ctx context.Context, keys []client.Key) ([]client.Cell, error) {
	cells, err := c.ReadWriter.BatchGet(ctx, keys)
	for _, cell := range cells {
		c.byteCount += len(cell.Value)
	}
	return cells, err
}

// Failure: maxBatchVersionBytes is checked only after the worker holds all versions.
func TestOversizedBatchIsRejectedBeforeAllVersionsAreRead(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		links := buildLinks(15_000, "a", 800, 200)
		var rows []string
		for index := range 7 {
			url := fmt.Sprintf("http://s.com/%d", index)
			f.writeChanges(&crawl.Change{URL: url, FetchedAt: time.Unix(1, 0), Kind: crawl.KindLive, Links: links})
			rows = append(rows, encodeURLKey(url))
		}
		transaction, err := f.cluster.Begin(t.Context())
		require.NoError(t, err)
		counter := &readByteCounter{ReadWriter: transaction}
		require.ErrorIs(t, f.index.indexPages(t.Context(), counter, rows), client.ErrTooLarge)
		knownbug.ExpectFailure(t, "worker-exceeds-memory-under-block", func(t require.TestingT) {
			require.LessOrEqual(t, counter.byteCount, maxBatchVersionBytes+crawl.MaxLinkBytesPerPage)
		})
	})
}
