package gateway

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// stalledRecorder blocks in the write of rows until resume is closed.
type stalledRecorder struct {
	*httptest.ResponseRecorder
	resume chan struct{}
}

func (r stalledRecorder) Write(content []byte) (int, error) {
	if len(content) > 1<<10 {
		<-r.resume
	}
	return r.ResponseRecorder.Write(content)
}

// The test is not parallel, since it measures the heap of the process.
func TestStalledStreamsOfLargePagesStayWithinTheirMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The clock stops after this cleanup, so the goroutines that outlive their nodes end first.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		const pageCount, streamsPerRequest, reservedBytes = 4, 3, 80 << 20
		f, limits := startRollbackFixture(t, 1), defaultIngestLimits
		limits.maxReservedBytes = reservedBytes
		f.service = newService(t.Context(), t.Context(), f.service.cluster, f.service.index, 0, limits, slog.New(slog.DiscardHandler))
		stopWorker := startWorker(t, f.cluster)
		ingestAndWait := func(formatPage func(pageIndex int) string) {
			for pageIndex := range pageCount {
				require.Contains(t, f.serveRequest("POST /v1/ingest", strings.NewReader(formatPage(pageIndex)), nil), `"committed":1`)
				f.requireAccepted("POST /v1/wait")
			}
		}
		beforePages := f.createCheckpoint()
		ingestAndWait(func(pageIndex int) string { return formatLargePage(pageIndex, pageIndex%2 == 1) })
		beforeNotModified := f.createCheckpoint()
		ingestAndWait(func(pageIndex int) string {
			return formatLine(fmt.Sprintf("https://large.example/%d", pageIndex), 2, `"not_modified":true`)
		})
		stopWorker()
		var current currentService
		current.Store(f.service)
		handler := newHandler(&current, accessPolicy{}, newRequestMetrics(nil), f.service.logger)

		for _, target := range []string{
			"export/pages.jsonl", "export/pages.parquet",
			"changes?views=pages&until=now&since=" + beforePages.String(), "changes?views=pages&until=now&since=" + beforeNotModified.String(),
		} {
			time.Sleep(time.Second)
			runtime.GC() // A sync.Pool is empty only after the second collection.
			initialBytes, resume, responses := measureLiveHeapBytes(), make(chan struct{}), make([]*httptest.ResponseRecorder, streamsPerRequest)
			var streams sync.WaitGroup
			for index := range responses {
				responses[index] = httptest.NewRecorder()
				streams.Go(func() {
					ctx, releaseReservation := context.WithCancel(t.Context())
					defer releaseReservation()
					handler.ServeHTTP(stalledRecorder{responses[index], resume}, httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/"+target, nil))
				})
			}
			time.Sleep(time.Second)
			runtime.GC()
			addedBytes := measureLiveHeapBytes() - initialBytes
			assert.LessOrEqual(t, addedBytes, int64(reservedBytes/2), target)
			close(resume)
			streams.Wait()
			for _, response := range responses {
				if !strings.HasSuffix(target, ".parquet") {
					require.Equal(t, 2000*pageCount, strings.Count(response.Body.String(), `"https://example.com/`), target)
					continue
				}
				file, err := parquet.OpenFile(bytes.NewReader(response.Body.Bytes()), int64(response.Body.Len()))
				require.NoError(t, err)
				require.EqualValues(t, pageCount, file.NumRows())
			}
		}
	})
}
