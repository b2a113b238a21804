package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/api"
)

func TestWaitListsEachCauseOnceAndEachQuarantinedPage(t *testing.T) {
	t.Parallel()
	require.Equal(t, "\n  a: backlog limit in shard 7\n  c: shard 7 is unavailable\n  d: malformed\n  e: malformed\n  and 2 more with the same causes", describeBlockedRows([]api.BlockedRow{
		{URL: "a", Cause: "backlog limit in shard 7"},
		{URL: "b", Cause: "backlog limit in shard 12"},
		{URL: "c", Cause: "shard 7 is unavailable"},
		{URL: "d", Cause: "malformed", Quarantined: true},
		{URL: "e", Cause: "malformed", Quarantined: true},
		{URL: "f", Cause: "backlog limit in shard 7"},
	}))
}

func TestRetryIsReportedOnlyWhenItsCauseChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var stderr strings.Builder
		c := &connection{connectionOptions: connectionOptions{retryTimeout: 2 * time.Minute}, stderr: newConsole(&stderr)}
		startTime := time.Now()
		require.Error(t, c.sendRequest(t.Context(), func(context.Context) error {
			if elapsed := time.Since(startTime); elapsed < time.Minute {
				return &api.Error{Code: api.CodeTimeout, Message: fmt.Sprintf("%d rows wait for a worker", elapsed.Milliseconds())}
			}
			return &api.Error{Code: api.CodeTimeout, Message: "the backfill is incomplete"}
		}))
		require.Regexp(t, `^retrying: .*rows wait for a worker.*\nretrying: .*the backfill is incomplete.*\n$`, stderr.String())
	})
}

// Failure: no run has been refused, so the error of the gateway does not name the disk.
func TestWaitThatTimesOutNamesFullDisks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		host := new(memnet.Network).NewHost("localhost")
		listener, err := host.Listen("localhost:7400")
		require.NoError(t, err)
		server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var response any = api.StatusResponse{Cluster: &admin.Status{Stores: []admin.StoreStatus{
				{Name: "store-1", Disk: &admin.DiskStatus{Level: "low"}},
				{Name: "store-2", Disk: &admin.DiskStatus{Level: "full", AvailableBytes: 2 << 20, ReserveBytes: 128 << 20}},
				{Name: "store-3"},
			}}}
			if request.URL.Path == "/v1/wait" {
				writer.WriteHeader(api.GetStatusCode(api.CodeTimeout))
				response = api.ErrorResponse{Error: &api.Error{Code: api.CodeTimeout, Message: "5 rows wait for a worker"}}
			}
			_ = json.NewEncoder(writer).Encode(response)
		})}
		go func() { _ = server.Serve(listener) }()
		defer time.Sleep(time.Minute)
		defer server.Close()
		c := &connection{connectionOptions: connectionOptions{timeout: 10 * time.Second, retryTimeout: time.Minute}, stderr: newConsole(io.Discard)}
		c.gateway, err = api.NewClient("http://localhost:7400")
		require.NoError(t, err)
		defer c.gateway.Close()
		c.gateway.SetDialer(func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) })

		_, err = waitForIndex(t.Context(), c)
		require.True(t, hasErrorCode(err, api.CodeTimeout), "error: %v", err)
		_, diskLines, _ := strings.Cut(err.Error(), "\n")
		require.Equal(t, "  a full disk can stall indexing; add space: store-2 has 2.0 MiB available, and a reserve of 128 MiB", diskLines)
	})
}
