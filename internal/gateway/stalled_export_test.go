package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/knownbug"
)

const reservedBytesAt1GiB = 256 << 20

// stalledExportFixture has indexed pages, and exports whose clients do not read.
type stalledExportFixture struct {
	t        *testing.T
	handler  http.Handler
	feedPath string
}

func startStalledExports(t *testing.T, reservedBytes int64, pageCount, linkCount, exportCount int) stalledExportFixture {
	f, limits := startRollbackFixture(t, 1), defaultIngestLimits
	limits.maxReservedBytes = reservedBytes
	f.service = newService(t.Context(), t.Context(), f.service.cluster, f.service.index, 0, limits, slog.New(slog.DiscardHandler))
	stopWorker, beforePages := startWorker(t, f.cluster), f.createCheckpoint()
	links, path, random := make([]string, linkCount), make([]byte, 2000), rand.NewChaCha8([32]byte{})
	for index := range links {
		_, _ = random.Read(path)
		links[index] = fmt.Sprintf(`"https://example.com/%x"`, path)
	}
	for pageIndex := range pageCount {
		page := formatLine(fmt.Sprintf("https://large%d.example/", pageIndex), 1, `"links":[`+strings.Join(links, ",")+"]")
		require.Contains(t, f.serveRequest("POST /v1/ingest", strings.NewReader(page), nil), `"committed":1`)
		f.requireAccepted("POST /v1/wait")
	}
	stopWorker()
	current := new(currentService)
	current.Store(f.service)
	fixture := stalledExportFixture{t, newHandler(current, accessPolicy{}, newRequestMetrics(nil), f.service.logger), "changes?views=pages&until=now&since=" + beforePages.String()}
	resume := make(chan struct{})
	var exports sync.WaitGroup
	t.Cleanup(func() {
		close(resume)
		exports.Wait()
	})
	for range exportCount {
		exports.Go(func() {
			fixture.serveGet(t.Context(), stalledRecorder{httptest.NewRecorder(), resume}, "export/pages.jsonl")
		})
		time.Sleep(time.Second)
	}
	return fixture
}

func (f stalledExportFixture) serveGet(ctx context.Context, writer http.ResponseWriter, target string) {
	ctx, releaseReservation := context.WithCancel(ctx)
	defer releaseReservation()
	defer func() { require.Contains(f.t, []any{nil, http.ErrAbortHandler}, recover()) }()
	f.handler.ServeHTTP(writer, httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/"+target, nil))
}

func (f stalledExportFixture) countLinks(target string) int {
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
	defer cancel()
	response := httptest.NewRecorder()
	f.serveGet(ctx, response, target)
	return strings.Count(response.Body.String(), `"https://example.com/`)
}

func TestStalledExportsDoNotBlockLargePagesOfOtherStreams(t *testing.T) {
	for name, test := range map[string]struct{ pageCount, linkCount, exportCount int }{
		"pages of 1.2 MB": {2, 300, 4},
		"page of 15 MB":   {1, 3750, 1},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startStalledExports(t, reservedBytesAt1GiB, test.pageCount, test.linkCount, test.exportCount)
				require.Equal(t, test.pageCount*test.linkCount, f.countLinks("export/pages.jsonl"))
				require.Equal(t, test.pageCount*test.linkCount, f.countLinks(f.feedPath))
			})
		})
	}
}

func TestTwoStalledExportsDoNotBlockFeedOfLargestPage(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const linkCount = 3750
		f := startStalledExports(t, reservedBytesAt1GiB, 1, linkCount, 2)
		receivedCount := f.countLinks(f.feedPath)
		knownbug.ExpectFailure(t, "slow-clients-of-largest-pages-delay-streams", func(t require.TestingT) { require.Equal(t, linkCount, receivedCount) })
	})
}

func TestExportHoldsOnePageReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &streamService{service: &service{limits: defaultIngestLimits}}
		s.largePageMemory = semaphore.NewWeighted(defaultIngestLimits.getLargePageBytes())
		reserve := s.newExportPageReserver()
		release, err := reserve(t.Context(), 1<<20)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = reserve(ctx, 1<<20)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		release()
		_, err = reserve(t.Context(), 1<<20)
		require.NoError(t, err)
	})
}

// Eight exports would take all 192 MiB, which is also the share of a read token at 1 GiB.
func TestExportsLeaveMemoryForQueriesAndFeeds(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const linkCount = 100
		f := startStalledExports(t, 192<<20, 1, linkCount, 8)
		require.Equal(t, linkCount, f.countLinks("page?url=https://large0.example/"))
		require.Equal(t, linkCount, f.countLinks(f.feedPath))
	})
}
