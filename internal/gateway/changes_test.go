package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/proto/pb"
)

// shortRetention is long enough for a transaction on a busy machine.
const shortRetention = 2 * time.Second

func TestChangeEventFormats(t *testing.T) {
	t.Parallel()
	gateway, _ := startSystem(t)
	start := gateway.indexLines(sampleLines...)
	since, indexID := start.Token, start.IndexID
	until := gateway.indexLines(
		formatLine("http://www.a.com/", 2, `"content_hash":"h","links":[{"url":"`+targetURL+`","anchor":"new\n"},"/b"]`),
		formatLine("http://b.org/", 2, `"deleted":true`),
	).Token
	const (
		added   = `{"type":"link_added","target":"http://www.a.com/b","source":"http://www.a.com/","anchor":"","rel":[]}`
		changed = `{"type":"link_changed","target":"http://target.com/","source":"http://www.a.com/","anchor":"new\n","rel":[],"old_anchor":"say \"T\"","old_rel":["nofollow","ugc"]}`
		removed = `{"type":"link_removed","target":"http://target.com/","source":"http://b.org/","old_anchor":"","old_rel":[]}`
		gained  = `{"type":"count","target":"http://www.a.com/b","delta":1}`
		lost    = `{"type":"count","target":"http://target.com/","delta":-1}`
		domainA = `{"type":"domain","domain":"a.com","delta":{"pages":0,"outlinks":1,"inlinks":1,"external_inlinks":0}}`
	)
	for parameters, events := range map[string][]string{
		"": {
			gained, added, lost, changed, removed,
			`{"type":"cluster","content_hash":"h","size":1,"canonical_url":"http://www.a.com/","preferred_url":"http://www.a.com/"}`,
			domainA,
			`{"type":"domain","domain":"b.org","delta":{"pages":-1,"outlinks":-1,"inlinks":0,"external_inlinks":0}}`,
			`{"type":"domain","domain":"target.com","delta":{"pages":0,"outlinks":0,"inlinks":-1,"external_inlinks":-1}}`,
		},
		"&views=inlink_counts":         {gained, lost},
		"&domain=A.com":                {gained, added, domainA},
		"&url_prefix=http://A.com":     {},
		"&url_prefix=http://www.A.com": {gained, added},
		"&domain=target.com&totals=true&views=domains,inlink_counts": {
			`{"type":"count","target":"http://target.com/","count":1,"delta":-1}`,
			`{"type":"domain","domain":"target.com","pages":0,"outlinks":0,"inlinks":1,"external_inlinks":1,"delta":{"pages":0,"outlinks":0,"inlinks":-1,"external_inlinks":-1}}`,
		},
		"&views=pages&domain=b.org": {`{"type":"page","url":"http://b.org/","fetched_at":"1970-01-01T00:00:02Z","deleted":true,"deletion_reason":"gone"}`},
	} {
		expected := append([]string{fmt.Sprintf(`{"type":"begin","since":"%s","until":"%s","index_id":"%s"}`, since, until, indexID)}, events...)
		expected = append(expected, fmt.Sprintf(`{"type":"checkpoint","checkpoint":"%s","index_id":"%s","events":%d}`, until, indexID, len(events)), "")
		statusCode, body := gateway.sendRaw(http.MethodGet, fmt.Sprintf("/v1/changes?since=%s&until=%s%s", since, until, parameters), "")
		require.Equal(t, http.StatusOK, statusCode, body)
		require.Equal(t, expected, strings.Split(body, "\n"), parameters)
	}
}

func TestInvalidChangeParametersAreRefused(t *testing.T) {
	t.Parallel()
	gateway, _ := startSystem(t)
	earlier, now := gateway.getCount(targetURL, api.ReadOptions{}).Token, gateway.indexLines(sampleLines...).Token
	for parameters, expected := range map[string]string{
		"since=0":                                      "parameter since",
		"since=yesterday":                              "parameter since",
		"since=9999999999999999999":                    "convert-checkpoint",
		"since_time=2999-01-01T00:00:00Z":              "after the cluster's time",
		"since_time=yesterday":                         "RFC 3339",
		"until=now&until_time=2020-01-01T00:00:00Z":    "excludes until_time",
		"until=" + now.String():                        "parameter until",
		"until=0&since=" + now.String():                "parameter until",
		fmt.Sprintf("since=%s&until=%s", now, earlier): "parameter since",
		"views=links":                                  "parameter views",
		"views=":                                       "parameter views",
		"interval=1ms":                                 "parameter interval",
		"totals=yes":                                   "parameter totals",
		"domain=":                                      "parameter domain",
		"url_prefix=a.com":                             "parameter url_prefix",
		"domain=a.com&url_prefix=http://a.com/":        "exclude each other",
		"domain=a.com&views=clusters":                  "clusters cannot be filtered",
		"url_prefix=http://a.com&views=domains":        "domains cannot be filtered",
	} {
		require.Contains(t, gateway.requireRefusal(api.CodeInvalidRequest, http.MethodGet, "/v1/changes?"+parameters, "").Message, expected, parameters)
	}
	require.Contains(t, gateway.requireRefusal(api.CodeSnapshotTooOld, http.MethodGet, "/v1/changes?since_time=1960-01-01T00:00:00Z&until=now", "").Message, "precedes the creation")
}

func TestChangeFeedFollowsIngestAndEndsWithGateway(t *testing.T) {
	t.Parallel()
	gateway, _ := startSystem(t)
	watcher := gateway.NewWatcher(api.ChangeOptions{Views: []string{api.FeedInlinkCounts}, Interval: api.MinChangeInterval})
	var events []string
	checkpointCount := 0
	err := watcher.ReadLines(t.Context(), func(line []byte, isCheckpoint bool) error {
		if strings.Contains(string(line), `"count"`) {
			events = append(events, string(line))
		} else if checkpointCount++; isCheckpoint && checkpointCount == 2 {
			gateway.ingestLines(formatLine("http://b.org/", 1, linkToTarget))
		} else if isCheckpoint && len(events) > 0 {
			gateway.stop()
		}
		return nil
	})
	require.Equal(t, []string{`{"type":"count","target":"http://target.com/","delta":1}` + "\n"}, events)
	require.ErrorContains(t, err, errShuttingDown.Error())
	require.True(t, api.IsRetryable(err))
}

// retentionFixture has an index with a short retention, whose links overflow the buffers of a connection.
type retentionFixture struct {
	*testGateway
	cluster *client.Client
}

func startRetentionFixture(t *testing.T, serverOptions ...grpc.ServerOption) *retentionFixture {
	cluster := clustertest.Start(t, clustertest.Options{Retention: shortRetention, GetServerOptions: func(string) []grpc.ServerOption { return serverOptions }})
	startWorker(t, cluster)
	f := &retentionFixture{startGateway(t, cluster, defaultIngestLimits), cluster.NewClient()}
	// A new coordinator collects nothing for a while.
	waitUntil(t, func() bool { return f.getSafePoint() > 0 })
	return f
}

const largePageCount, largePageLinkCount = 20, 250

// indexLargePages makes about 20 MB of links, since each has the long URL of its source.
func (f *retentionFixture) indexLargePages(fetchSecond int) {
	links := make([]string, largePageLinkCount)
	for index := range links {
		links[index] = fmt.Sprintf(`{"url":"http://target.com/%d","anchor":"%d"}`, index, fetchSecond)
	}
	for index := range largePageCount {
		f.ingestLines(formatLine(fmt.Sprintf("http://a.com/%04000d", index), fetchSecond, `"links":[`+strings.Join(links, ",")+`]`))
	}
	f.indexLines()
}

func (f *retentionFixture) newToken(timestamp client.Timestamp) client.Token {
	return f.cluster.GetTimeline().NewToken(timestamp)
}

func (f *retentionFixture) getSafePoint() client.Timestamp {
	status, err := admin.New(f.cluster).GetStatus(f.t.Context())
	require.NoError(f.t, err)
	return status.SafePoint
}

func (f *retentionFixture) allocateTimestamp() client.Timestamp {
	timestamp, err := f.cluster.AllocateTimestamp(f.t.Context())
	require.NoError(f.t, err)
	return timestamp
}

// waitForAge returns once timestamp is that old by the cluster's clock.
func (f *retentionFixture) waitForAge(timestamp client.Timestamp, age time.Duration) {
	waitUntil(f.t, func() bool { return f.allocateTimestamp().Time().Sub(timestamp.Time()) > age })
}

func TestStalledConsumerHoldsNothingBackAndGetsError(t *testing.T) {
	t.Parallel()
	f := startRetentionFixture(t)
	watcher := f.NewWatcher(api.ChangeOptions{Interval: api.MinChangeInterval})
	hasStalled := false
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	err := watcher.ReadLines(ctx, func([]byte, bool) error {
		if !hasStalled {
			hasStalled = true
			f.indexLargePages(1)
			now := f.allocateTimestamp()
			require.NoError(t, f.NewWatcher(api.ChangeOptions{IsUntilNow: true}).ReadLines(ctx, func([]byte, bool) error { return nil }))
			waitUntil(t, func() bool { return f.getSafePoint() > now })
		}
		return nil
	})
	require.Contains(t, requireErrorCode(t, api.CodeSnapshotTooOld, err).Message, "export the views again")
	f.requireRefusal(api.CodeSnapshotTooOld, http.MethodGet, "/v1/changes?since="+watcher.GetCheckpoint().String(), "")
}

// The export, the pause after it and the first batch each outlast the retention.
func TestFeedContinuesExportThatOutlastsRetention(t *testing.T) {
	t.Parallel()
	f := startRetentionFixture(t)
	f.indexLargePages(1)
	export, err := f.OpenExport(t.Context(), api.FileInlinks, api.ReadOptions{})
	require.NoError(t, err)
	defer export.Close()
	since := export.Snapshot.Token.Timestamp()
	f.indexLargePages(2)
	f.waitForAge(since, 3*shortRetention)
	_, err = io.Copy(io.Discard, export)
	require.NoError(t, err)
	endTime := f.allocateTimestamp()
	f.waitForAge(endTime, shortRetention)
	// The test's own pin bridges the time until the export's pin has ended.
	snapshot, err := f.cluster.NewSnapshotAt(t.Context(), since)
	require.NoError(t, err)
	release, err := snapshot.Pin(t.Context())
	require.NoError(t, err)
	defer release()
	f.waitForAge(endTime, endTime.Time().Sub(since.Time()))

	changedCount, checkpointCount := 0, 0
	watcher := f.NewWatcher(api.ChangeOptions{Since: export.Snapshot.Token, Interval: api.MinChangeInterval})
	err = watcher.ReadLines(t.Context(), func(line []byte, isCheckpoint bool) error {
		if strings.Contains(string(line), api.EventLinkChanged) {
			if changedCount++; changedCount == 1 {
				release()
				f.waitForAge(f.allocateTimestamp(), shortRetention)
			}
		} else if isCheckpoint {
			if checkpointCount++; checkpointCount == 2 {
				return io.EOF
			}
		}
		return nil
	})
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, largePageCount*largePageLinkCount, changedCount)
	waitUntil(t, func() bool { return f.getSafePoint() > since })
}

// Each step starts further back than the retention, after a pause of the consumer.
func TestConsumerCatchesUpInStepsFromBeyondRetention(t *testing.T) {
	t.Parallel()
	f := startRetentionFixture(t)
	first, err := f.cluster.NewSnapshot(t.Context())
	require.NoError(t, err)
	release, err := first.Pin(t.Context())
	require.NoError(t, err)
	defer release()
	f.waitForAge(first.Timestamp(), 3*shortRetention)
	second := f.allocateTimestamp()
	f.waitForAge(second, shortRetention)
	readStep := func(since, until client.Timestamp) {
		require.NoError(t, f.NewWatcher(api.ChangeOptions{Since: f.newToken(since), Until: f.newToken(until)}).ReadLines(t.Context(), func([]byte, bool) error { return nil }))
	}
	readStep(first.Timestamp(), second)
	release()
	f.waitForAge(f.allocateTimestamp(), shortRetention)
	readStep(second, second+1)
	waitUntil(t, func() bool { return f.getSafePoint() > second+1 })
}

// delayingStream answers each scan that found changes with PENDING, while isDelaying is set.
type delayingStream struct {
	grpc.ServerStream
	isDelaying *atomic.Bool
}

func (s delayingStream) SendMsg(message any) error {
	if batch, isBatch := message.(*pb.ResponseBatch); isBatch && s.isDelaying.Load() {
		for index, response := range batch.Responses {
			if len(response.GetRead().GetChanges()) > 0 {
				batch.Responses[index] = &pb.Response{Id: response.Id, Failure: &pb.Failure{Code: pb.Failure_PENDING}}
			}
		}
	}
	return s.ServerStream.SendMsg(message)
}

func TestSlowStoreDoesNotCostConsumerItsCheckpoint(t *testing.T) {
	t.Parallel()
	var isDelaying atomic.Bool
	f := startRetentionFixture(t, grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		return handler(server, delayingStream{stream, &isDelaying})
	}))
	watcher := f.NewWatcher(api.ChangeOptions{Views: []string{api.FeedInlinkCounts}})
	hasIngested := false
	err := watcher.ReadLines(t.Context(), func(line []byte, _ bool) error {
		if !hasIngested {
			hasIngested = true
			isDelaying.Store(true)
			f.waitForAge(f.indexLines(formatLine("http://b.org/", 1, linkToTarget)).Token.Timestamp(), 3*shortRetention)
			isDelaying.Store(false)
		} else if strings.Contains(string(line), targetURL) {
			return io.EOF
		}
		return nil
	})
	require.ErrorIs(t, err, io.EOF)
}

// The batch has more parts than are encoded at once, and each has several chunks.
func TestBatchIsSameAfterShardsSplit(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	startWorker(t, cluster)
	f := &retentionFixture{startGateway(t, cluster, defaultIngestLimits), cluster.NewClient()}
	since := f.allocateTimestamp()
	f.indexLargePages(1)
	path := fmt.Sprintf("/v1/changes?totals=true&since=%s&until=%s", f.newToken(since), f.newToken(f.allocateTimestamp()))
	_, expected := f.sendRaw(http.MethodGet, path, "")
	require.Equal(t, largePageCount*largePageLinkCount, strings.Count(expected, api.EventLinkAdded))
	require.True(t, strings.HasSuffix(expected, fmt.Sprintf(`"events":%d}`+"\n", strings.Count(expected, "\n")-2)))
	require.NoError(t, f.cluster.Split(t.Context(), "ln", "com.target/h/15\x00\x02com.a/h/00"))
	_, actual := f.sendRaw(http.MethodGet, path, "")
	require.True(t, expected == actual, "the batch has %d bytes after the split, and %d before", len(actual), len(expected))
}
