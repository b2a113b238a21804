//go:build unix

package endtoend

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

// TestQueryAfterWaitShowsChange queries through the HTTP client, which starts sooner
// after "wait" than a process would. Every round changes all four views, and a
// different one is queried first.
func TestQueryAfterWaitShowsChange(t *testing.T) {
	t.Parallel()
	const roundCount, target = 30, "https://target.example/"
	c := startCluster(t)
	background := c.startLoad(t, *seedFlag, 0)
	for round := range roundCount {
		// The sources start with different letters, to spread over the shards.
		source, expectedCount := fmt.Sprintf("https://%c-%02d.example/", 'z'-round%26, round), int64(round+1)
		line := fmt.Sprintf(`{"url":%q,"fetched_at":"2020-01-01T00:00:00Z","content_hash":"shared","links":[%q]}`, source, target)
		c.runClient(t, strings.NewReader(line), "ingest", "-")
		c.runClient(t, nil, "wait")

		queries := []func(){
			func() {
				response, err := c.gateway.CountInlinks(t.Context(), target, api.ReadOptions{})
				require.NoError(t, err)
				require.Equal(t, expectedCount, response.Count)
			},
			func() {
				response, err := c.gateway.ListInlinks(t.Context(), target, api.ListOptions{})
				require.NoError(t, err)
				require.Contains(t, response.Inlinks, api.Inlink{Source: source, Rel: []string{}})
			},
			func() {
				response, err := c.gateway.ListDuplicates(t.Context(), source, api.ListOptions{})
				require.NoError(t, err)
				require.Equal(t, expectedCount, response.Size)
			},
			func() {
				response, err := c.gateway.GetDomain(t.Context(), target, api.ReadOptions{})
				require.NoError(t, err)
				require.Equal(t, expectedCount, response.ExternalInlinks)
			},
			func() {
				response, err := c.gateway.GetPage(t.Context(), source, api.ReadOptions{})
				require.NoError(t, err)
				require.Equal(t, api.StateLive, response.State)
			},
		}
		for offset := range queries {
			queries[(round+offset)%len(queries)]()
		}
		require.Equal(t, expectedCount, decodeJSON[api.CountResponse](t, c.runClient(t, nil, "count", target)).Count)
	}
	require.Positive(t, background.stopLoad(t))
	c.requireRestartCount(t, 0)
}

// TestVerifyPassesDuringLoad also checks exports, so that a torn snapshot that
// "verify" overlooked would show.
func TestVerifyPassesDuringLoad(t *testing.T) {
	t.Parallel()
	const verifyCount = 6
	c := startCluster(t)
	background := c.startLoad(t, *seedFlag, 0)
	var pageCounts []int64
	var exportDirectories []string
	for number := range verifyCount {
		background.waitForProgress(t, 200)
		if number == 0 {
			c.runClient(t, nil, "wait")
		}
		pageCounts = append(pageCounts, c.requireVerified(t).RowCounts.Pages)
		if number%3 == 0 {
			exportDirectories = append(exportDirectories, c.exportViews(t))
		}
	}
	changeCount := background.stopLoad(t)
	require.Less(t, pageCounts[0], pageCounts[verifyCount-1], "the index did not change between the verifications")
	for _, exportDirectory := range exportDirectories {
		requireConsistentExport(t, exportDirectory)
	}
	c.requireGeneratedCrawl(t, *seedFlag, changeCount)
	c.requireRestartCount(t, 0)
}
