package gateway

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/internal/api"
)

const (
	targetURL    = "http://target.com/"
	linkToTarget = `"links":["` + targetURL + `"]`
)

func TestIngestCommitsValidRecordsAndReportsTheOthers(t *testing.T) {
	gateway, _ := startSystem(t)
	// The lines may commit in separate batches and in any order. The deletion loses to this version too.
	gateway.ingestLines(formatLine("http://a.com/", 0, `"links":[]`))
	response := gateway.ingestLines(
		formatLine("http://a.com/", 1, `"links":["`+targetURL+`","mailto:a@a.com"]`),
		"not JSON\n",
		"\n",
		formatLine("http://b.com/", 1, `"link":[]`),
		formatLine("ftp://c.com/", 1, linkToTarget),
		formatLine("http://d.com/", int(time.Now().Add(48*time.Hour).Unix()), linkToTarget),
		formatLine("http://a.com/", 0, `"deleted":true`),
		strings.TrimSpace(formatLine("http://e.org/", 1, linkToTarget)))
	require.Equal(t, []int64{3, 1, 4, 1}, []int64{response.Committed, response.Unchanged, response.Rejected, response.DroppedLinks})
	var rejections []string
	for _, rejection := range response.Rejections {
		require.NotEmpty(t, rejection.Cause)
		require.EqualValues(t, 1, response.RejectedByReason[rejection.Reason])
		rejections = append(rejections, fmt.Sprint(rejection.Line, " ", rejection.Reason))
	}
	require.Equal(t, []string{
		"2 " + crawl.ReasonInvalidJSON, "4 " + crawl.ReasonMissingField, "5 " + crawl.ReasonInvalidURL, "6 " + crawl.ReasonFutureTime,
	}, rejections)
	require.EqualValues(t, 2, gateway.getCount(targetURL, api.ReadOptions{IndexedThrough: response.CommitTimestamp}).Count)

	counters := gateway.getStatus().Ingest
	require.Positive(t, counters.Transactions)
	require.Equal(t, api.IngestStatus{Committed: 4, Unchanged: 1, Rejected: 4, DroppedLinks: 1, Transactions: counters.Transactions}, counters)

	empty := gateway.ingestLines()
	require.Zero(t, empty.Committed+empty.Rejected)
	require.Zero(t, empty.CommitTimestamp)

	invalid := gateway.ingestLines(strings.Repeat("{}\n", api.MaxReportedRejections+5))
	require.EqualValues(t, api.MaxReportedRejections+5, invalid.Rejected)
	require.Len(t, invalid.Rejections, api.MaxReportedRejections)
}

func TestReplayReturnsTimestampThatCoversFirstIngest(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	gateway := startGateway(t, cluster, defaultIngestLimits)
	line := formatLine("http://a.com/", 1, linkToTarget)
	first, replay := gateway.ingestLines(line), gateway.ingestLines(line)
	require.Equal(t, []int64{0, 1}, []int64{first.Unchanged, replay.Unchanged})
	require.GreaterOrEqual(t, replay.CommitTimestamp.Timestamp(), first.CommitTimestamp.Timestamp())
	startWorker(t, cluster)
	require.EqualValues(t, 1, gateway.getCount(targetURL, api.ReadOptions{IndexedThrough: replay.CommitTimestamp}).Count)
}

func compressLines(t *testing.T, lines ...string) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := io.WriteString(writer, strings.Join(lines, ""))
	require.NoError(t, errors.Join(err, writer.Close()))
	return compressed.Bytes()
}

// startStream starts an ingest whose body the caller writes. finish closes the
// body with cause, or normally if cause is nil.
func (g *testGateway) startStream() (body io.Writer, finish func(cause error) (*api.IngestResponse, error)) {
	reader, writer := io.Pipe()
	var response *api.IngestResponse
	var group errgroup.Group
	group.Go(func() (err error) {
		response, err = g.Ingest(context.Background(), reader)
		return err
	})
	finish = func(cause error) (*api.IngestResponse, error) {
		_ = writer.CloseWithError(cause)
		err := group.Wait()
		return response, err
	}
	g.t.Cleanup(func() { _, _ = finish(nil) })
	return writer, finish
}

func (g *testGateway) writeAndWaitForCommit(body io.Writer, content []byte) {
	g.t.Helper()
	expected := g.getStatus().Ingest.Committed + 1
	_, err := body.Write(content)
	require.NoError(g.t, err)
	waitUntil(g.t, func() bool { return g.getStatus().Ingest.Committed == expected })
}

func TestIngestPastRequestLimitIsRefusedBeforeParsing(t *testing.T) {
	limits := defaultIngestLimits
	limits.MaxParsingRequests = 1
	gateway := startGateway(t, clustertest.Start(t, clustertest.Options{}), limits)
	body, finish := gateway.startStream()
	gateway.writeAndWaitForCommit(body, []byte(formatLine("http://a.com/", 1, linkToTarget)))

	// The body is larger than the socket buffers.
	_, err := gateway.Ingest(t.Context(), strings.NewReader(strings.Repeat("invalid\n", 2<<20)))
	requireErrorCode(t, api.CodeOverloaded, err)
	require.True(t, api.IsRetryable(err))
	require.Equal(t, time.Second, api.GetRetryAfter(err))
	counters := gateway.getStatus().Ingest
	require.Equal(t, []int64{1, 0}, []int64{counters.RefusedRequests, counters.Rejected})

	gateway.requireRefusal(api.CodeOverloaded, http.MethodPost, "/v1/ingest", "")

	// A broken upload fails, and frees its slot.
	_, err = finish(errors.New("crawler crashed"))
	require.True(t, api.IsRetryable(err), err)
	waitUntil(t, func() bool {
		_, err := gateway.Ingest(t.Context(), strings.NewReader(formatLine("http://b.com/", 1, linkToTarget)))
		return err == nil
	})
}

func TestLargeRecordRequestsHaveTheirOwnLimit(t *testing.T) {
	limits := defaultIngestLimits
	limits.MaxLargeRecordRequests, limits.LargeRecordBytes, limits.LargeRecordTimeout = 1, 1000, 50*time.Millisecond
	gateway := startGateway(t, clustertest.Start(t, clustertest.Options{}), limits)
	body, finish := gateway.startStream()
	gateway.writeAndWaitForCommit(body, []byte(formatLine("http://a.com/"+strings.Repeat("a", 1000), 1, linkToTarget)))

	line := formatLine("http://b.com/", 1, linkToTarget)
	_, err := gateway.Ingest(t.Context(), bytes.NewReader(compressLines(t, line)))
	requireErrorCode(t, api.CodeOverloaded, err)
	require.EqualValues(t, 100, gateway.ingestLines(strings.Repeat(line, 100)).Committed)

	_, err = finish(nil)
	require.NoError(t, err)
	response, err := gateway.Ingest(t.Context(), bytes.NewReader(compressLines(t, line)))
	require.NoError(t, err)
	require.EqualValues(t, 1, response.Committed)
}

func TestExactlyTheLargeRecordsOfEachFormatNeedSlot(t *testing.T) {
	const largeRecordBytes = 1000
	limits := defaultIngestLimits
	limits.MaxLargeRecordRequests, limits.LargeRecordBytes = 0, largeRecordBytes
	limits.LargeRecordTimeout = time.Millisecond
	gateway := startGateway(t, clustertest.Start(t, clustertest.Options{}), limits)
	formatRecord := func(byteCount int) string { return `{"a":"` + strings.Repeat("a", byteCount-len(`{"a":""}`)) + "\"}\n" }
	formatIndented := func(lineCount int) string {
		return "{\n" + strings.Repeat("  \"a\": 1,\n", lineCount) + "  \"b\": 1\n}\n"
	}
	const warcRecord = "WARC/1.0\r\nWARC-Type: warcinfo\r\nContent-Length: 0\r\n\r\n\r\n\r\n"
	type testCase struct {
		body string
		// recordCount is zero if the body has a large record.
		recordCount int
	}
	tests := map[string]testCase{
		"lines at the limit":                {strings.Repeat(formatRecord(largeRecordBytes), 3), 3},
		"line above the limit":              {formatRecord(30) + formatRecord(largeRecordBytes+1), 0},
		"unterminated line at the limit":    {formatRecord(30) + strings.TrimSuffix(formatRecord(largeRecordBytes), "\n"), 2},
		"unterminated line above the limit": {formatRecord(30) + strings.TrimSuffix(formatRecord(largeRecordBytes+1), "\n"), 0},
		"line above the buffer":             {formatRecord(300 << 10), 0},
		"small indented objects":            {strings.Repeat(formatIndented(50), 10), 10},
		"large indented object":             {formatIndented(200), 0},
		"WARC after a blank line":           {"\r\n" + warcRecord, 0},
		"ZIP":                               {"PK\x03\x04", 0},
	}
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 30 {
		var lines []string
		var maxLineBytes int
		for range 1 + random.IntN(6) {
			lineBytes := []int{200 + random.IntN(largeRecordBytes-200), largeRecordBytes - 3 + random.IntN(6)}[random.IntN(2)]
			lines, maxLineBytes = append(lines, formatRecord(lineBytes)), max(maxLineBytes, lineBytes)
		}
		test := testCase{body: strings.TrimSuffix(strings.Join(lines, ""), "\n")}
		if maxLineBytes <= largeRecordBytes {
			test.recordCount = len(lines)
		}
		tests[fmt.Sprint("random lines ", index)] = test
	}
	for name, test := range tests {
		// A body without a length has another parser.
		for _, body := range []io.Reader{strings.NewReader(test.body), iotest.HalfReader(strings.NewReader(test.body)), iotest.OneByteReader(strings.NewReader(test.body))} {
			response, err := gateway.Ingest(t.Context(), body)
			if test.recordCount == 0 {
				require.ErrorContains(t, err, "have a record over 1000 bytes", name)
				requireErrorCode(t, api.CodeOverloaded, err)
				continue
			}
			require.NoError(t, err, name)
			// Only a complete JSON object gets this reason.
			require.EqualValues(t, test.recordCount, response.RejectedByReason[crawl.ReasonMissingField], name)
			require.EqualValues(t, test.recordCount, response.Rejected, name)
		}
	}
}

// ingestWithRetries repeats body until the gateway accepts it.
func ingestWithRetries(ctx context.Context, gateway *api.Client, body string) error {
	for {
		if _, err := gateway.Ingest(ctx, strings.NewReader(body)); !api.IsRetryable(err) {
			return err
		}
	}
}

func TestShuffledReplaysThroughOverloadedGatewaysGiveExactViews(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	startWorker(t, cluster)
	limits := defaultIngestLimits
	limits.MaxParsingRequests, limits.AdmissionBytes, limits.MaxQueuedBytes = 2, 10_000, 30_000
	gateways := []*testGateway{startGateway(t, cluster, limits), startGateway(t, cluster, limits)}
	const pageCount, versionCount = 60, 5
	var lines []string
	for page := range pageCount {
		for version := range versionCount {
			lines = append(lines, formatLine(fmt.Sprintf("http://a.%s/%d", []string{"com", "org"}[page%2], page), version,
				fmt.Sprintf(`"links":["%s%d"]`, targetURL, version)))
		}
	}
	random := rand.New(rand.NewPCG(3, 4))
	var clients errgroup.Group
	for clientIndex := range 6 {
		shuffled := slices.Clone(lines)
		random.Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
		clients.Go(func() error {
			for chunk := range slices.Chunk(shuffled, 50) {
				if err := ingestWithRetries(t.Context(), gateways[clientIndex%2].Client, strings.Join(chunk, "")); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, clients.Wait())
	gateways[0].indexLines()
	files, _ := gateways[0].exportFiles(api.ReadOptions{})
	require.Equal(t, fmt.Sprintf(`{"target":"%s%d","count":%d}`+"\n", targetURL, versionCount-1, pageCount), files[api.FileInlinkCounts])
}

func TestIndexingBacklogGives429UntilWorkerCatchesUp(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{MaxBacklog: 10})
	limits := defaultIngestLimits
	limits.RetryTimeout = 200 * time.Millisecond
	gateway := startGateway(t, cluster, limits)
	var body string
	var err error
	pageCount := 0
	for ; err == nil && pageCount < 10_000; pageCount++ {
		body = formatLine(fmt.Sprintf("http://a.com/%d", pageCount), 1, linkToTarget)
		_, err = gateway.Ingest(t.Context(), strings.NewReader(body))
	}
	require.Contains(t, requireErrorCode(t, api.CodeOverloaded, err).Message, "cluster is overloaded")
	require.Equal(t, time.Second, api.GetRetryAfter(err))

	startWorker(t, cluster)
	require.NoError(t, ingestWithRetries(t.Context(), gateway.Client, body))
	gateway.indexLines()
	require.EqualValues(t, pageCount, gateway.getCount(targetURL, api.ReadOptions{}).Count)
}

func TestStoreOutageGives503AndLosesNoAcknowledgedPage(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	limits := defaultIngestLimits
	limits.WriteTimeout, limits.RetryTimeout = time.Second, time.Nanosecond
	gateway := startGateway(t, cluster, limits)
	require.NoError(t, ingestWithRetries(t.Context(), gateway.Client, formatLine("http://a.com/", 1, linkToTarget)))

	cluster.StoreNodes[0].CutPower(rand.New(rand.NewPCG(5, 6)))
	body := formatLine("http://b.com/", 1, linkToTarget)
	_, err := gateway.Ingest(t.Context(), strings.NewReader(body))
	require.Contains(t, requireErrorCode(t, api.CodeUnavailable, err).Message, "page http://b.com/: shard is unavailable")

	cluster.StoreNodes[0].Start()
	require.NoError(t, ingestWithRetries(t.Context(), gateway.Client, body))
	startWorker(t, cluster)
	gateway.indexLines()
	require.EqualValues(t, 2, gateway.getCount(targetURL, api.ReadOptions{}).Count)
}

func requireErrorCode(t *testing.T, code string, err error) api.Error {
	t.Helper()
	var failure *api.Error
	require.ErrorAs(t, err, &failure)
	require.Equal(t, code, failure.Code, failure.Message)
	require.Equal(t, api.GetStatusCode(code), failure.StatusCode)
	return *failure
}

func buildURLs(host string, count int) []string {
	urls := make([]string, count)
	for index := range urls {
		urls[index] = fmt.Sprintf("http://%s/%d", host, index)
	}
	return urls
}
