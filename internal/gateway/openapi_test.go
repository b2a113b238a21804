package gateway

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/scheduler"
)

// typeBySchemaName has the Go type of every JSON body.
var typeBySchemaName = map[string]any{
	"BackupResponse":       api.BackupResponse{},
	"FinishRestoreRequest": api.FinishRestoreRequest{},
	"ConvertedCheckpoint":  api.ConvertedCheckpoint{},
	"Feed":                 admin.Feed{},
	"Feeds":                api.FeedsResponse{},
	"CountResponse":        api.CountResponse{},
	"DrainResponse":        api.DrainResponse{},
	"EventLog":             admin.EventLog{},
	"UpgradeStatus":        admin.UpgradeStatus{},
	"MaintenanceResponse":  api.MaintenanceResponse{},
	"ExpireResponse":       api.ExpireResponse{},
	"RevertResponse":       api.RevertResponse{},
	"RevertPagesRequest":   api.RevertPagesRequest{},
	"BlockResponse":        api.BlockResponse{},
	"BlockListVersion":     api.BlockListVersion{},
	"BlocksResponse":       api.BlocksResponse{},
	"SegmentClaim":         api.SegmentClaim{},
	"JobsResponse":         api.JobsResponse{},
	"JobProgress":          scheduler.Progress{},
	"PageBlocksResponse":   api.PageBlocksResponse{},
	"RedirectsResponse":    api.RedirectsResponse{},
	"DomainResponse":       api.DomainResponse{},
	"FeaturesResponse":     api.FeaturesResponse{},
	"ReferrersResponse":    api.ReferrersResponse{},
	"TopURLsResponse":      api.TopResponse[api.LinkFeatures]{},
	"TopDomainsResponse":   api.TopResponse[api.RankedDomain]{},
	"TopClustersResponse":  api.TopResponse[api.ClusterSummary]{},
	"DuplicatesResponse":   api.DuplicatesResponse{},
	"Empty":                struct{}{},
	"ExportPlan":           api.ExportPlan{},
	"BackupPlan":           api.BackupPlan{},
	"LoadCursor":           api.LoadCursor{},
	"LoadStatus":           api.LoadStatus{},
	"DerivationResponse":   api.DerivationResponse{},
	"PresplitStatus":       api.PresplitStatus{},
	"RestoreProgress":      api.RestoreProgress{},
	"ErrorResponse":        api.ErrorResponse{},
	"IngestCheckResponse":  api.IngestCheckResponse{},
	"IngestResponse":       api.IngestResponse{},
	"InlinksResponse":      api.InlinksResponse{},
	"LookupRequest":        api.LookupRequest{},
	"LookupResponse":       api.LookupResponse{},
	"ObserversResponse":    api.ObserversResponse{},
	"ScanResponse":         api.ScanResponse{},
	"OverviewResponse":     api.OverviewResponse{},
	"ShardsResponse":       api.ShardsResponse{},
	"PageResponse":         api.PageResponse{},
	"StatusResponse":       api.StatusResponse{},
	"VerifyStepResponse":   api.VerifyStepResponse{},
	"VerifyResponse":       api.VerifyResponse{},
	"ReadyResponse":        api.ReadyResponse{},
	"WaitResponse":         api.WaitResponse{},
}

// listOperations returns the document's operations by "METHOD path".
func listOperations(t *testing.T) map[string]*openapi3.Operation {
	operations := map[string]*openapi3.Operation{}
	for path, item := range loadDocument(t).Paths.Map() {
		for method, operation := range item.Operations() {
			operations[method+" "+path] = operation
		}
	}
	return operations
}

func TestDocumentHasExactlyTheRoutesAndParameters(t *testing.T) {
	served, documented := map[string][]string{}, map[string][]string{}
	for _, route := range listRoutes() {
		served[route.method+" "+route.path] = slices.Sorted(slices.Values(append(route.parameters, "timeout")))
	}
	for name, operation := range listOperations(t) {
		var parameters []string
		for _, parameter := range operation.Parameters {
			if parameter.Value.In == openapi3.ParameterInQuery {
				parameters = append(parameters, parameter.Value.Name)
			}
		}
		documented[name] = slices.Sorted(slices.Values(parameters))
	}
	require.Equal(t, served, documented)
}

func TestDocumentHasExactlyTheFieldsOfTheGoTypes(t *testing.T) {
	for name, operation := range listOperations(t) {
		var contents []openapi3.Content
		for _, response := range operation.Responses.Map() {
			contents = append(contents, response.Value.Content)
		}
		if operation.RequestBody != nil {
			contents = append(contents, operation.RequestBody.Value.Content)
		}
		for _, content := range contents {
			if body := content["application/json"]; body != nil {
				require.Contains(t, typeBySchemaName, strings.TrimPrefix(body.Schema.Ref, "#/components/schemas/"), name)
			}
		}
	}
	schemas := loadDocument(t).Components.Schemas
	for name, value := range typeBySchemaName {
		require.Contains(t, schemas, name)
		require.ElementsMatch(t, listTypeFields("", reflect.TypeOf(value)), listSchemaFields("", schemas[name].Value), name)
	}
}

func TestDocumentHasTheLimitsAndEnumerations(t *testing.T) {
	document := loadDocument(t)
	limit, lookup := document.Components.Parameters["limit"].Value.Schema.Value, document.Components.Schemas["LookupRequest"].Value.Properties
	require.EqualValues(t, api.DefaultListLimit, limit.Default)
	require.EqualValues(t, api.MaxListLimit, *limit.Max)
	require.EqualValues(t, api.MaxLookupURLs, *lookup["urls"].Value.MaxItems)
	require.ElementsMatch(t, lookupViews, lookup["views"].Value.Items.Value.Enum)
	require.ElementsMatch(t, append(api.ListExportFiles(), api.FormatParquet.ListFiles()...), listOperations(t)["GET /v1/export/{file}"].Parameters.GetByInAndName("path", "file").Schema.Value.Enum)
	require.ElementsMatch(t, api.ListErrorCodes(), document.Components.Schemas["ErrorResponse"].Value.Properties["error"].Value.Properties["code"].Value.Enum)
}

// TestEveryOperationConformsToTheDocument relies on sendRaw, which validates each
// exchange. The tests of the other errors use it too.
func TestEveryOperationConformsToTheDocument(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{StoreCount: 1})
	startWorker(t, cluster)
	gateway := startGateway(t, cluster, defaultIngestLimits)
	remaining := listOperations(t)
	send := func(method, target, mediaType, body string) string {
		t.Helper()
		statusCode, responseBody := gateway.sendRaw(method, target, body, "Content-Type", mediaType)
		require.Equal(t, http.StatusOK, statusCode, responseBody)
		request, err := http.NewRequestWithContext(t.Context(), method, target, nil)
		require.NoError(t, err)
		route, _, err := findOperation(t, request)
		require.NoError(t, err)
		delete(remaining, method+" "+route.Path)
		return responseBody
	}

	var begun api.BackupResponse
	require.NoError(t, json.Unmarshal([]byte(send(http.MethodPost, "/v1/backup/begin", "", "")), &begun))
	snapshot := begun.Snapshot.String()
	send(http.MethodPost, "/v1/check-ingest?checkpoint="+snapshot, "", "")
	send(http.MethodPost, "/v1/backup/plan?partition=1/2&min_snapshot="+snapshot+"&since="+snapshot+"&snapshot="+snapshot, "", "")
	send(http.MethodPost, "/v1/feeds/create?name=search&max_lag=1h", "", "")
	send(http.MethodPost, "/v1/feeds/ack?name=search&checkpoint="+snapshot, "", "")
	send(http.MethodGet, "/v1/feeds", "", "")
	send(http.MethodPost, "/v1/feeds/delete?name=absent", "", "")
	// No earlier release has run this cluster.
	gateway.requireRefusal(api.CodeSnapshotTooOld, http.MethodPost, "/v1/convert-checkpoint?index_id="+begun.IndexID.String()+"&checkpoint="+begun.Snapshot.Timestamp().String(), "")
	delete(remaining, "POST /v1/convert-checkpoint")
	var chunks []string
	for _, cursor := range begun.Cursors {
		chunks = append(chunks, send(http.MethodGet, "/v1/backup/chunk?since="+snapshot+"&snapshot="+snapshot+"&cursor="+cursor, "", ""))
	}
	send(http.MethodPost, "/v1/restore/begin?backup=b&schema_version="+begun.SchemaVersion+"&snapshot="+snapshot, "", "")
	for _, chunk := range slices.DeleteFunc(chunks, func(chunk string) bool { return chunk == "" }) {
		send(http.MethodPost, "/v1/restore/chunk?backup=b&split=false", "application/zstd", chunk)
	}
	send(http.MethodPost, "/v1/restore/receipt?backup=b&name=step", "text/plain", "value")
	require.Contains(t, send(http.MethodGet, "/v1/restore/progress?backup=b", "", ""), `{"step":"value"}`)
	send(http.MethodPost, "/v1/restore/finish?backup=b", "application/json", `{"observers":[{"name":"links","table":"pg","column_base64":"cw=="}]}`)

	send(http.MethodGet, "/v1/presplit", "", "")
	send(http.MethodPost, "/v1/presplit/sample", jsonLinesMediaType, sampleLines[0])
	send(http.MethodPost, "/v1/initial-load/advance", "", "")
	send(http.MethodPost, "/v1/initial-load/pages", jsonLinesMediaType, sampleLines[0])
	var load struct{ Cursors []json.RawMessage }
	require.NoError(t, json.Unmarshal([]byte(send(http.MethodPost, "/v1/initial-load/advance?input_id=a", "", "")), &load))
	for _, cursor := range load.Cursors {
		send(http.MethodPost, "/v1/initial-load/derive", "application/json", string(cursor))
	}
	send(http.MethodPost, "/v1/initial-load/advance?input_id=a", "", "")

	send(http.MethodPost, "/v1/ingest", "application/octet-stream", "not JSON\n")
	var ingested api.IngestResponse
	require.NoError(t, json.Unmarshal([]byte(send(http.MethodPost, "/v1/ingest", jsonLinesMediaType,
		strings.Join(sampleLines, "")+formatLine("http://c.net/", 1, `"html":"<a href=/a rel=sponsored>A</a>"`))), &ingested))
	timestamp := ingested.CommitTimestamp.String()
	for _, target := range []string{"/v1/wait?timeout=1m30s&through=" + timestamp, "/v1/verify?replicas=true", "/v1/verify/step", "/v1/repair?replicas=false"} {
		send(http.MethodPost, target, "", "")
	}
	for _, target := range []string{
		"/v1/ready",
		"/v1/status",
		"/v1/observers",
		"/v1/features?url=http://target.com/&consolidate=true",
		"/v1/referrers?domain=target.com&limit=1",
		"/v1/top/urls?domain=target.com&state=absent",
		"/v1/top/domains?limit=2",
		"/v1/top/clusters",
		"/v1/inlinks?url=http://target.com/&external=true&source_domain=a.com&per_domain=1",
		"/v1/export?format=parquet&domain=a.com&partition=2/2&snapshot=" + timestamp,
		"/v1/scan?table=pg&limit=1",
		"/v1/scan?table=dm&kind=counters",
		"/v1/scan?table=pg&kind=locks",
		"/v1/overview?since_ms=1",
		"/v1/shards?filter=pg&state=healthy&order=size&offset=1&limit=2",
		"/v1/count?url=http://target.com/&indexed_through=" + timestamp,
		"/v1/count?url=http://target.com/&follow_redirects=true",
		"/v1/inlinks?url=http://target.com/&follow_redirects=true",
		"/v1/redirects?url=http://target.com/",
		"/v1/inlinks?url=http://target.com/&limit=1&fresh=true",
		"/v1/duplicates?url=http://b.org/&limit=1&min_snapshot=" + timestamp,
		"/v1/domain?name=a.com&snapshot=" + timestamp,
		"/v1/page?url=http://www.a.com/",
		"/v1/changes?until=now&views=inlinks,pages&interval=1s&since=" + timestamp,
	} {
		send(http.MethodGet, target, "", "")
	}
	send(http.MethodPost, "/v1/lookup", "application/json",
		`{"urls":["http://target.com/","http://b.org/","http://b.org/old","invalid"],"views":["count","inlinks","duplicates","domain","page"],"limit":1}`)

	// Export rows have no Go type, so their fields are compared here.
	for fileName, schemaName := range map[string]string{
		api.FileInlinkCounts: "InlinkCountRow", api.FileInlinks: "InlinkRow", api.FileClusters: "ClusterRow",
		api.FileDomains: "DomainSummary", api.FilePages: "PageChange",
	} {
		schema := loadDocument(t).Components.Schemas[schemaName].Value
		properties := maps.Collect(maps.All(schema.Properties))
		for _, part := range schema.AllOf {
			maps.Copy(properties, part.Value.Properties)
		}
		content := send(http.MethodGet, "/v1/export/"+fileName, "", "")
		require.NotEmpty(t, content, fileName)
		for line := range strings.Lines(content) {
			var row map[string]any
			require.NoError(t, json.Unmarshal([]byte(line), &row))
			require.NoError(t, schema.VisitJSON(row, openapi3.EnableJSONSchema2020()), line)
			require.Subset(t, slices.Collect(maps.Keys(properties)), slices.Collect(maps.Keys(row)), fileName)
		}
	}

	require.NoError(t, cluster.NewClient().Subscribe(t.Context(), client.Subscription{Observer: "other", Table: "t", Column: "c"}))
	send(http.MethodPost, "/v1/block?domain=spam.com", "", "")
	send(http.MethodPost, "/v1/expire?not_seen_since=2020-01-01T00:00:00Z&dry_run=true", "", "")
	send(http.MethodPost, "/v1/revert?domain=a.com&to="+timestamp, "", "")
	require.Contains(t, send(http.MethodPost, "/v1/revert/pages?backup=b&dry_run=true", "application/json", `{"start_row":"","end_row":"/w==","pages":[],"last":true}`), `"action":"removed"`)
	for index := range 2 {
		target := fmt.Sprintf("/v1/export-claim?file=pages.jsonl&partition=1/9&index=%d&snapshot=", index)
		claim := send(http.MethodPost, target+timestamp, "", "")
		require.Equal(t, index == 0, strings.Contains(claim, "range"), claim)
	}
	const report = `{"name":"export","phase":"copying","fraction":0.5,"count":9,"rate":3,"unit":"bytes","remaining_ms":3}`
	send(http.MethodPost, "/v1/jobs/report?id=1", "application/json", report)
	for _, target := range []string{"/v1/jobs", "/v1/status"} {
		require.Contains(t, send(http.MethodGet, target, "", ""), report)
	}
	send(http.MethodPost, "/v1/jobs/report?id=1", "application/json", strings.Replace(report, "export", "", 1))
	require.JSONEq(t, `{"jobs":[]}`, send(http.MethodGet, "/v1/jobs", "", ""))
	send(http.MethodGet, "/v1/blocks", "", "")
	send(http.MethodGet, "/v1/blocks/version", "", "")
	send(http.MethodGet, "/v1/page/blocks?url=http://spam.com/", "", "")
	send(http.MethodPost, "/v1/unblock?url=http://absent.com/", "", "")
	send(http.MethodPost, "/v1/remove-observer?name=other", "", "")

	spare := cluster.AddStore()
	// A new coordinator refuses the command until it has heard from the stores.
	waitUntil(t, func() bool { return gateway.Drain(t.Context(), spare.Name) == nil })
	send(http.MethodPost, "/v1/drain?store="+spare.Name, "", "")
	send(http.MethodPost, "/v1/drain?dry_run=true&store="+spare.Name, "", "")
	send(http.MethodPost, "/v1/maintenance?duration=1h&failure_domain="+spare.Name, "", "")
	send(http.MethodPost, "/v1/upgrade/finalize", "", "")
	for _, target := range []string{"/v1/maintenance/windows", "/v1/upgrade/status", "/v1/events?limit=100&since_time=2020-01-01T00:00:00Z"} {
		send(http.MethodGet, target, "", "")
	}
	spare.Stop()
	waitUntil(t, func() bool { return gateway.DeclareLost(t.Context(), spare.Name) == nil })
	send(http.MethodPost, "/v1/declare-lost?store="+spare.Name, "", "")
	require.Empty(t, slices.Collect(maps.Keys(remaining)), "operations without a successful request")

	for name := range listOperations(t) {
		method, path, _ := strings.Cut(name, " ")
		gateway.requireRefusal(api.CodeInvalidRequest, method, path+"?unknown=1", "")
		gateway.requireRefusal(api.CodeForbidden, method, path, "", "Sec-Fetch-Site", "cross-site")
		gateway.requireRefusal(api.CodeMethodNotAllowed, http.MethodDelete, path, "")
	}
}

func TestValidatorRefusesExchangesThatBreakTheDocument(t *testing.T) {
	const count = `{"target":"http://a.com/","count":1,"snapshot":"1.a","index_id":"1","snapshot_age_ms":0}`
	validate := func(target string, statusCode int, body string) error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, target, strings.NewReader(""))
		require.NoError(t, err)
		return validateExchange(t, request, &http.Response{StatusCode: statusCode, Header: http.Header{"Content-Type": {"application/json"}}}, []byte(body))
	}
	require.NoError(t, validate("/v1/count?url=a", http.StatusOK, count))
	require.ErrorContains(t, validate("/v1/count", http.StatusOK, count), "url")
	require.ErrorContains(t, validate("/v1/count?url=a", http.StatusOK, strings.Replace(count, `"1.a"`, "1", 1)), "snapshot")
	require.ErrorContains(t, validate("/v1/count?url=a", http.StatusBadRequest, `{"error":{"code":"other","message":"m"}}`), "code")
	require.ErrorContains(t, validate("/v1/count?url=a", http.StatusTooManyRequests, `{"error":{"code":"overloaded","message":"m"}}`), "Retry-After")
	require.Error(t, validate("/v1/other", http.StatusOK, count))
}

func TestDocumentIsServedBeforeTheIndexIsOpen(t *testing.T) {
	gateway := launchGateway(t, []string{listenOnLoopback(t).Addr().String()}, defaultIngestLimits)
	response, err := http.Get(gateway.endpoint + "/openapi.yaml")
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, string(openAPIDocument), string(content))
}
