package gateway

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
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

func TestPrefixThatEndsInsideEscapeIsRejected(t *testing.T) {
	t.Parallel()
	gateway, _ := startSystem(t)
	query := "?url_prefix=" + url.QueryEscape("https://a.com/caf%C")
	gateway.requireRefusal(api.CodeInvalidRequest, http.MethodPost, "/v1/block"+query, "")
	gateway.requireRefusal(api.CodeInvalidRequest, http.MethodGet, "/v1/export"+query, "")
}

func TestHostWithPunctuationIsQueriedByNameAndBlockedByURL(t *testing.T) {
	t.Parallel()
	gateway, _ := startSystem(t)
	gateway.indexLines(formatLine("https://a.com/", 1, `"links":["http://example.org,/x"]`), formatLine("http://example.org,/", 1, `"links":["https://a.com/"]`))
	name := url.QueryEscape("example.org,")
	for target, expected := range map[string]string{
		"/v1/domain?name=":                              `"inlinks":1`,
		"/v1/export/inlinks.jsonl?domain=":              `"http://example.org,/x"`,
		"/v1/inlinks?url=https://a.com/&source_domain=": `"http://example.org,/"`,
	} {
		statusCode, body := gateway.sendRaw(http.MethodGet, target+name, "")
		require.Equal(t, http.StatusOK, statusCode, body)
		require.Contains(t, body, expected)
	}
	token := gateway.getCount("https://a.com/", api.ReadOptions{}).Token.String()
	for _, target := range []string{"/v1/block?domain=", "/v1/revert?dry_run=true&to=" + token + "&domain="} {
		require.Contains(t, gateway.requireRefusal(api.CodeInvalidRequest, http.MethodPost, target+name, "").Message, `pass "http://example.org,/"`)
	}
	response, err := gateway.AddBlock(t.Context(), api.Block{Kind: "domain", Pattern: "http://example.org,/"})
	require.NoError(t, err)
	require.Equal(t, "example.org,", response.Pattern)
}

func TestBlockedURLGetsNoLinksThroughRedirects(t *testing.T) {
	t.Parallel()
	const blockedURL, redirectURL = "https://spam.com/", "https://short.com/a"
	gateway, _ := startSystem(t)
	gateway.indexLines(formatLine(redirectURL, 1, `"redirect_to":"`+blockedURL+`"`), formatLine("https://a.com/", 1, `"links":[{"url":"`+redirectURL+`","anchor":"offer"}]`))
	requireLinkCount := func(expected int) {
		t.Helper()
		query := "?follow_redirects=true&url=" + url.QueryEscape(blockedURL)
		_, countBody := gateway.sendRaw(http.MethodGet, "/v1/count"+query, "")
		require.Contains(t, countBody, fmt.Sprintf(`"count":%d,`, expected))
		_, listBody := gateway.sendRaw(http.MethodGet, "/v1/inlinks"+query, "")
		require.Equal(t, expected, strings.Count(listBody, "offer"), listBody)
		_, redirectsBody := gateway.sendRaw(http.MethodGet, "/v1/redirects?url="+url.QueryEscape(blockedURL), "")
		require.Contains(t, redirectsBody, redirectURL)
	}
	block := api.Block{Kind: "domain", Pattern: "spam.com"}
	_, err := gateway.AddBlock(t.Context(), block)
	require.NoError(t, err)
	requireLinkCount(0)
	_, err = gateway.RemoveBlock(t.Context(), block)
	require.NoError(t, err)
	requireLinkCount(1)
}
