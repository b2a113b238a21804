package gateway

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
)

func TestLargeReadsReserveMemory(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	startWorker(t, cluster)
	limits := defaultIngestLimits
	limits.maxReservedBytes = 1 << 20
	gateway := startGateway(t, cluster, limits)
	formatURLs := func(urlCount, pathBytes int) string {
		urls := make([]string, urlCount)
		for index := range urls {
			urls[index] = fmt.Sprintf(`"https://example.com/%0*d"`, pathBytes, index)
		}
		return "[" + strings.Join(urls, ",") + "]"
	}
	gateway.indexLines(formatLine("https://large.example/", 1, `"links":`+formatURLs(1000, 1)), formatLine("https://small.example/", 1, `"links":`+formatURLs(3, 1)))

	for _, request := range [][3]string{
		{http.MethodGet, "/v1/page?url=https://large.example/"},
		{http.MethodGet, "/v1/inlinks?url=https://example.com/1&limit=2000"},
		{http.MethodGet, "/v1/duplicates?url=https://example.com/1&limit=2000"},
		{http.MethodGet, "/v1/export/inlinks.jsonl"},
		{http.MethodGet, "/v1/scan?table=pg"},
		{http.MethodPost, "/v1/lookup", `{"urls":` + formatURLs(1000, 200) + `}`},
		{http.MethodPost, "/v1/lookup", `{"views":["inlinks"],"urls":` + formatURLs(20, 1) + `}`},
	} {
		require.Contains(t, gateway.requireRefusal(api.CodeOverloaded, request[0], request[1], request[2]).Message, "--memory")
	}
	statusCode, _ := gateway.sendRaw(http.MethodGet, "/v1/page?url=https://small.example/", "")
	require.Equal(t, http.StatusOK, statusCode)
	// Each of these needs all of the memory, which returns just after the previous response.
	for range 2 {
		waitUntil(t, func() bool {
			statusCode, _ := gateway.sendRaw(http.MethodGet, "/v1/inlinks?url=https://example.com/1&limit=1024", "")
			return statusCode == http.StatusOK
		})
	}
}

func TestQueriesReserveMemoryForTheBytesThatTheyRead(t *testing.T) {
	const sourceCount, poolBytes = 50, 512 << 10
	cluster := clustertest.Start(t, clustertest.Options{})
	stopWorker := startWorker(t, cluster)
	limits := defaultIngestLimits
	limits.maxReservedBytes = poolBytes
	gateway := startGateway(t, cluster, limits)
	var lines []string
	for index := range sourceCount {
		lines = append(lines,
			formatLine(fmt.Sprintf("https://long.example/%04000d", index), 1, `"content_hash":"same","links":["https://example.com/long"]`),
			formatLine(fmt.Sprintf("https://short.example/%d", index), 1, `"links":["https://example.com/short"]`))
	}
	gateway.indexLines(lines...)
	requests := [][3]string{
		{http.MethodGet, "/v1/inlinks?url=https://example.com/long"},
		{http.MethodGet, fmt.Sprintf("/v1/duplicates?url=https://long.example/%04000d", 0)},
		{http.MethodPost, "/v1/lookup", `{"views":["inlinks"],"urls":["https://example.com/long"]}`},
	}
	stopWorker()
	unindexed := gateway.ingestLines(formatLine("https://unindexed.example/", 1, linkToTarget)).CommitTimestamp
	// This query reserves its estimate, and then waits for the worker.
	url := fmt.Sprintf("%s/v1/inlinks?url=https://example.com/&limit=%d&indexed_through=%s&timeout=10m", gateway.endpoint, poolBytes/listItemBytes, unindexed)
	stopHolder := startInBackground(t, func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		for err == nil && ctx.Err() == nil {
			if response, err := http.DefaultClient.Do(request); err == nil {
				_ = response.Body.Close()
			}
		}
		return err
	})
	waitForStatus := func(expected int, request [3]string) {
		waitUntil(t, func() bool {
			statusCode, _ := gateway.sendRaw(request[0], request[1], request[2])
			return statusCode == expected
		})
	}
	for _, request := range requests {
		waitForStatus(http.StatusTooManyRequests, request)
	}
	statusCode, _ := gateway.sendRaw(http.MethodGet, "/v1/inlinks?url=https://example.com/short", "")
	require.Equal(t, http.StatusOK, statusCode)
	stopHolder()

	// Each needs more than all of the memory, and is still answered.
	for _, request := range requests {
		waitForStatus(http.StatusOK, request)
	}
}
