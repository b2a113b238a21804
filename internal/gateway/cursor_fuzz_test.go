package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
)

func FuzzCursor(f *testing.F) {
	const view, queriedURL = "inlinks", "https://example.com/"
	f.Add(uint64(7), encodeCursor(view, queriedURL, api.Snapshot{Timestamp: 1}, "https://example.org/"))
	f.Fuzz(func(t *testing.T, timestamp uint64, text string) {
		if _, after, err := decodeCursor(text, view, queriedURL); err == nil {
			require.NotEmpty(t, after)
		}
		snapshot, after, err := decodeCursor(encodeCursor(view, queriedURL, api.Snapshot{Timestamp: client.Timestamp(timestamp), IndexID: 3}, "h"+text), view, queriedURL)
		require.NoError(t, err)
		require.Equal(t, []any{api.ReadOptions{Exact: client.Timestamp(timestamp), IndexID: 3}, "h" + text}, []any{snapshot, after})
	})
}
