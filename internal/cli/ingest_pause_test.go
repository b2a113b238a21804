package cli

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/api"
)

func TestOnlyBulkIngestOutlastsAnUnavailableShard(t *testing.T) {
	t.Parallel()
	for _, priority := range []api.Priority{api.PriorityLive, api.PriorityBulk} {
		synctest.Test(t, func(t *testing.T) {
			host, outageEnd := new(memnet.Network).NewHost("gateway"), time.Now().Add(10*time.Minute)
			defer host.Close()
			listener, err := host.Listen("localhost:7400")
			require.NoError(t, err)
			server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				var response any = api.IngestResponse{Committed: 1}
				writer.Header().Set("Content-Type", "application/json")
				if time.Now().Before(outageEnd) {
					writer.WriteHeader(http.StatusServiceUnavailable)
					response = api.ErrorResponse{Error: &api.Error{Code: api.CodeUnavailable, Message: "shard is unavailable"}}
				}
				_ = json.NewEncoder(writer).Encode(response)
			})}
			go func() { _ = server.Serve(listener) }()
			defer server.Close()
			c := &connection{connectionOptions: connectionOptions{retryTimeout: time.Minute}, stderr: newConsole(io.Discard)}
			c.gateway, err = api.NewClient("http://localhost:7400")
			require.NoError(t, err)
			defer c.gateway.Close()
			c.gateway.SetDialer(func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) })

			_, _, err = sendIngestRequest(t.Context(), c, []byte("{}\n"), ingestOptions{priority: priority})
			require.Equal(t, priority == api.PriorityBulk, err == nil, "priority %s: %v", priority, err)
		})
	}
}
