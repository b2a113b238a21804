package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/test/tokentest"
)

func FuzzCursor(f *testing.F) {
	const view, queriedURL = "inlinks", "https://example.com/"
	f.Add(uint64(7), encodeCursor(view, queriedURL, api.Snapshot{Token: tokentest.NewToken(1, 1)}, "https://example.org/"))
	f.Fuzz(func(t *testing.T, timestamp uint64, text string) {
		if _, after, err := decodeCursor(text, view, queriedURL); err == nil {
			require.NotEmpty(t, after)
		}
		token := tokentest.NewToken(1, client.Timestamp(max(timestamp, 1)))
		snapshot, after, err := decodeCursor(encodeCursor(view, queriedURL, api.Snapshot{Token: token}, "h"+text), view, queriedURL)
		require.NoError(t, err)
		require.Equal(t, []any{token, "h" + text}, []any{snapshot, after})
	})
}
