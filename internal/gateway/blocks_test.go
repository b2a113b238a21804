package gateway

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
)

func TestIngestSkipsOnlyByCurrentBlockList(t *testing.T) {
	t.Parallel()
	const pageURL = "https://a.com/private"
	gateway, cluster := startSystem(t)
	clusterClient := cluster.NewClient()
	// Unlike a request, this does not wait until the gateway has refreshed its list.
	changeBlock := func(writeCell func(client.ReadWriter, client.Key)) {
		_, err := clusterClient.Update(t.Context(), func(transaction client.ReadWriter) error {
			writeCell(transaction, client.Key{Table: "linkindex_blocks", Row: "url " + pageURL, Column: "v"})
			transaction.Set(client.Key{Table: "linkindex_blocks", Row: "version", Column: "version"}, nil)
			return nil
		})
		require.NoError(t, err)
	}
	changeBlock(func(transaction client.ReadWriter, key client.Key) { transaction.Set(key, []byte("active  ")) })
	waitUntil(t, func() bool {
		return gateway.ingestLines(formatLine(pageURL, 1, `"links":[]`)).SkippedByReason[api.SkipBlocked] == 1
	})
	changeBlock(client.ReadWriter.Delete)
	response := gateway.ingestLines(formatLine(pageURL, 2, `"links":[]`))
	require.Zero(t, response.Skipped)
	require.EqualValues(t, 1, response.Committed)
}

func TestPrefixBlockMatchesOnlyURLsThatContinueIt(t *testing.T) {
	t.Parallel()
	const targetURL = "https://b.com/"
	gateway, _ := startSystem(t)
	gateway.indexLines(formatLine("https://a.com/.git", 1, `"links":["`+targetURL+`"]`), formatLine("https://a.com/about", 1, `"links":["`+targetURL+`"]`))
	fragmentQuery := "?url_prefix=" + url.QueryEscape("https://a.com/#/admin")
	gateway.requireRefusal(api.CodeInvalidRequest, http.MethodPost, "/v1/block"+fragmentQuery, "")
	gateway.requireRefusal(api.CodeInvalidRequest, http.MethodGet, "/v1/export"+fragmentQuery, "")
	response, err := gateway.AddBlock(t.Context(), api.Block{Kind: "url_prefix", Pattern: "https://a.com/."})
	require.NoError(t, err)
	require.Equal(t, "https://a.com/.", response.Pattern)
	require.EqualValues(t, 1, gateway.getCount(targetURL, api.ReadOptions{}).Count)
}
