package gateway

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

func (g *testGateway) exportFiles(options api.ReadOptions) (contentByName map[string]string, snapshot api.Snapshot) {
	g.t.Helper()
	var mutex sync.Mutex
	contentByName = map[string]string{}
	snapshot, err := g.Export(g.t.Context(), options, func(fileName string, stream *api.ExportStream) error {
		content, err := io.ReadAll(stream)
		mutex.Lock()
		defer mutex.Unlock()
		contentByName[fileName] = string(content)
		return err
	})
	require.NoError(g.t, err)
	return contentByName, snapshot
}

// writeCells commits write directly, bypassing the index.
func writeCells(t *testing.T, cluster *clustertest.Cluster, write func(client.ReadWriter)) {
	t.Helper()
	_, err := cluster.NewClient().Update(t.Context(), func(transaction client.ReadWriter) error {
		write(transaction)
		return nil
	})
	require.NoError(t, err)
}

func TestExportWritesEveryFileAtOneSnapshot(t *testing.T) {
	gateway, _ := startSystem(t)
	waited := gateway.indexLines(sampleLines...)
	files, snapshot := gateway.exportFiles(api.ReadOptions{})
	require.GreaterOrEqual(t, snapshot.Token.Timestamp(), waited.Token.Timestamp())
	for fileName, expected := range map[string][]string{
		api.FileInlinkCounts: {`{"target":"http://target.com/","count":2}`},
		api.FileInlinks: {
			`{"target":"http://target.com/","source":"http://www.a.com/","anchor":"say \"T\"","rel":["nofollow","ugc"]}`,
			`{"target":"http://target.com/","source":"http://b.org/","anchor":"","rel":[]}`,
		},
		api.FileClusters: {`{"content_hash":"h","size":2,"canonical_url":"http://b.org/","preferred_url":"http://b.org/"}`},
		api.FileDomains: {
			`{"domain":"a.com","pages":1,"outlinks":1,"inlinks":0,"external_inlinks":0,"referring_domains":0}`,
			`{"domain":"b.org","pages":1,"outlinks":1,"inlinks":0,"external_inlinks":0,"referring_domains":0}`,
			`{"domain":"target.com","pages":0,"outlinks":0,"inlinks":2,"external_inlinks":2,"referring_domains":2}`,
		},
		api.FileLinkFeatures: {`{"target":"http://target.com/","external_inlinks":2,"followed_external_inlinks":1,"referring_domains":2,"anchors":[{"text":"say \"T\"","links":1}]}`},
		api.FileDomainLinks: {
			`{"source_domain":"a.com","target_domain":"target.com","links":1,"followed_links":0}`,
			`{"source_domain":"b.org","target_domain":"target.com","links":1,"followed_links":1}`,
		},
	} {
		require.ElementsMatch(t, expected, strings.Split(strings.TrimSuffix(files[fileName], "\n"), "\n"))
	}

	// The exported pages are valid input, and equal the stored versions.
	replay := gateway.ingestLines(files[api.FilePages])
	require.Equal(t, []int64{4, 4, 0}, []int64{replay.Committed, replay.Unchanged, replay.Rejected})

	gateway.indexLines(formatLine("http://b.org/", 2, `"deleted":true`))
	earlierFiles, _ := gateway.exportFiles(api.ReadOptions{Exact: snapshot.Token})
	for fileName, content := range files {
		require.ElementsMatch(t, strings.Split(content, "\n"), strings.Split(earlierFiles[fileName], "\n"), fileName)
	}
}

func TestCorruptedViewFailsVerifyAndAbortsExport(t *testing.T) {
	gateway, cluster := startSystem(t)
	gateway.indexLines(sampleLines...)
	report, err := gateway.Verify(t.Context(), api.VerifyOptions{CompareReplicas: true})
	require.NoError(t, err)
	require.True(t, report.OK)
	require.Equal(t, api.RowCounts{Pages: 4, Inlinks: 2, InlinkCounts: 1, Clusters: 1, Domains: 3}, report.RowCounts)

	writeCells(t, cluster, func(transaction client.ReadWriter) {
		transaction.Add(client.Key{Table: "cs", Row: "x\x00\x01", Column: "v"}, 1)
	})
	report, err = gateway.Verify(t.Context(), api.VerifyOptions{})
	require.NoError(t, err)
	require.False(t, report.OK)
	require.Equal(t, []api.Difference{{View: linkindex.ViewClusterSizes, Row: `"x"`, Actual: "1"}}, report.Differences)

	stream, err := gateway.OpenExport(t.Context(), api.FileClusters, api.ReadOptions{})
	require.NoError(t, err)
	defer stream.Close()
	content, err := io.ReadAll(stream)
	require.Contains(t, requireErrorCode(t, api.CodeInternal, err).Message, `cluster "x"`)
	require.NotContains(t, string(content), "error")

	parquetStream, err := gateway.OpenExport(t.Context(), api.FormatParquet.GetFileName(api.FileClusters), api.ReadOptions{})
	require.NoError(t, err)
	defer parquetStream.Close()
	_, err = io.ReadAll(parquetStream)
	require.Contains(t, requireErrorCode(t, api.CodeInternal, err).Message, `cluster "x"`)

	// A client that knows nothing of the error line also sees a failure.
	response, err := http.Get(gateway.endpoint + "/v1/export/" + api.FileClusters)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestStatusAndWaitWithoutWorker(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	gateway := startGateway(t, cluster, defaultIngestLimits)
	ingested := gateway.ingestLines(sampleLines...)
	waitUntil(t, func() bool {
		index := gateway.getStatus().Index
		return index != nil && index.Backlog == len(sampleLines)
	})
	status := gateway.getStatus()
	require.NotNil(t, status.Cluster)
	require.Less(t, status.Index.Processed, ingested.CommitTimestamp.Timestamp())
	page, err := gateway.GetPage(t.Context(), "http://b.org/", api.ReadOptions{Fresh: true})
	require.NoError(t, err)
	require.Equal(t, api.PageSummary{State: api.StateAbsent, Pending: true}, page.PageSummary)
	require.Contains(t, gateway.requireRefusal(api.CodeTimeout, http.MethodPost, "/v1/wait?timeout=50ms", "").Message, "50ms")
	waitUntil(t, func() bool {
		return strings.HasSuffix(gateway.requireRefusal(api.CodeTimeout, http.MethodPost, "/v1/wait?timeout=200ms", "").Message, "4 rows wait for a worker")
	})

	startWorker(t, cluster)
	waited, err := gateway.Wait(t.Context(), ingested.CommitTimestamp)
	require.NoError(t, err)
	require.GreaterOrEqual(t, waited.Processed, ingested.CommitTimestamp.Timestamp())
	require.Zero(t, gateway.getStatus().Index.Backlog)
	waitUntil(t, func() bool { return gateway.getStatus().Cluster.Events["processed_changes.links"] > 0 })
	require.Subset(t, gateway.getStatus().Cluster.Events, map[string]uint64{"notified_changes.links": uint64(len(sampleLines))})
	require.Positive(t, gateway.getStatus().Cluster.Stores[0].UptimeMilliseconds)
}

func TestQuarantinedPageIsNamedAndDelaysNoOtherPage(t *testing.T) {
	gateway, cluster := startSystem(t)
	writeCells(t, cluster, func(transaction client.ReadWriter) {
		transaction.Set(client.Key{Table: "pg", Row: "org.b/h/corrupt", Column: "s"}, []byte("corrupt"))
	})
	gateway.ingestLines(sampleLines...)
	_, err := gateway.Wait(t.Context(), client.Token{})
	failure := requireErrorCode(t, api.CodeBlocked, err)
	gateway.requireRefusal(api.CodeBlocked, http.MethodPost, "/v1/wait", "")
	require.Contains(t, failure.Message, "http://b.org/corrupt")
	require.Len(t, failure.BlockedRows, 1)
	require.Contains(t, failure.BlockedRows[0].Cause, "invalid page encoding")
	require.Equal(t, "http://b.org/corrupt", gateway.getStatus().Index.BlockedRows[0].URL)
	waitUntil(t, func() bool { return gateway.getCount(targetURL, api.ReadOptions{}).Count == 2 })

	_, err = gateway.IngestWithPriority(t.Context(), []byte(formatBulkBody()), api.PriorityBulk)
	require.NoError(t, err)
}

func TestGatewayAnswers503UntilTheIndexIsOpen(t *testing.T) {
	// The coordinator's socket accepts connections and never answers.
	gateway := launchGateway(t, []string{listenOnLoopback(t).Addr().String()}, defaultIngestLimits)
	requireErrorCode(t, api.CodeUnavailable, gateway.CheckReady(t.Context()))
	_, err := gateway.Ingest(t.Context(), strings.NewReader(sampleLines[0]))
	requireErrorCode(t, api.CodeUnavailable, err)
	require.True(t, api.IsRetryable(err))
	gateway.requireRefusal(api.CodeUnavailable, http.MethodGet, "/v1/status", "")
}

func TestRunFailsOnIncompatibleSchemaAndOnAddressInUse(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	writeCells(t, cluster, func(transaction client.ReadWriter) {
		transaction.Set(client.Key{Table: "linkindex", Row: "schema_version", Column: "v"}, []byte("99"))
	})
	config := Config{ListenAddress: "127.0.0.1:0", Coordinators: cluster.Coordinators(), Logger: slog.New(slog.DiscardHandler)}
	require.ErrorIs(t, Run(context.Background(), config), linkindex.ErrIncompatibleSchema)
	config.ListenAddress = listenOnLoopback(t).Addr().String()
	require.ErrorContains(t, Run(context.Background(), config), config.ListenAddress)
}

func TestBrowserRequestsFromOtherOriginsAreRefused(t *testing.T) {
	gateway := startGateway(t, clustertest.Start(t, clustertest.Options{}), defaultIngestLimits)
	for _, headers := range [][]string{
		{"Sec-Fetch-Site", "cross-site"},
		{"Origin", "http://other.example"},
		{"Host", "rebound.example:7400"},
		{"Host", "127.0.0.1.rebound.example"},
		{"Host", "0.0.0.0:7400"},
		{"Sec-Fetch-Site", "same-site"},
		{"Origin", "null"},
	} {
		gateway.requireRefusal(api.CodeForbidden, http.MethodPost, "/v1/ingest", sampleLines[0], headers...)
		gateway.requireRefusal(api.CodeForbidden, http.MethodGet, "/v1/export/"+api.FilePages, "", headers...)
	}
	require.Zero(t, gateway.getStatus().Ingest.Committed)
	for _, headers := range [][]string{
		{"Sec-Fetch-Site", "same-origin"}, {"Sec-Fetch-Site", "none"}, {"Origin", gateway.endpoint},
		{"Host", "localhost:7400"}, {"Host", "[::1]:7400"},
	} {
		statusCode, body := gateway.sendRaw(http.MethodPost, "/v1/ingest", sampleLines[0], headers...)
		require.Equal(t, http.StatusOK, statusCode, body)
	}
}

func TestOnlyReadsThatNeedPreflightMayHaveAnotherOrigin(t *testing.T) {
	gateway, _ := startSystem(t)
	const origin, lookup = "http://proxy.example", `{"urls":["http://a.com/"]}`
	statusCode, body := gateway.sendRaw(http.MethodPost, "/v1/lookup", lookup, "Origin", origin, "Content-Type", "application/json")
	require.Equal(t, http.StatusOK, statusCode, body)
	gateway.requireRefusal(api.CodeForbidden, http.MethodPost, "/v1/lookup", lookup, "Origin", origin, "Content-Type", "text/plain")
	gateway.requireRefusal(api.CodeForbidden, http.MethodPost, "/v1/lookup", lookup, "Sec-Fetch-Site", "cross-site", "Content-Type", "application/json")
	gateway.requireRefusal(api.CodeForbidden, http.MethodPost, "/v1/ingest", sampleLines[0], "Origin", origin, "Content-Type", "application/json")
	gateway.requireRefusal(api.CodeForbidden, http.MethodPost, "/v1/block", "domain=a.com", "Origin", origin, api.HeaderQueryMethod, http.MethodPost)
	gateway.requireRefusal(api.CodeMethodNotAllowed, http.MethodPost, "/v1/block", "domain=a.com", "Origin", origin, api.HeaderQueryMethod, http.MethodGet)
}
