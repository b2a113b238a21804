package gateway

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway/ingest"
)

func TestSlowUploadGetsItsRejectionAtTimeout(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		network := new(memnet.Network)
		cluster := clustertest.Start(t, clustertest.Options{Network: network})
		host := network.NewHost("gateway")
		listener, err := host.Listen("localhost:7400")
		require.NoError(t, err)
		defer startInBackground(t, func(ctx context.Context) error {
			return Run(ctx, Config{
				Listener: listener, Coordinators: cluster.Coordinators(), Logger: slog.New(slog.DiscardHandler),
				DialOptions: []grpc.DialOption{grpc.WithContextDialer(host.Dial)},
			})
		})()
		time.Sleep(time.Minute) // The gateway opens the index.
		connection, err := host.Dial(t.Context(), "localhost:7400")
		require.NoError(t, err)
		startTime, writerDone := time.Now(), make(chan struct{})
		go func() {
			defer close(writerDone)
			_, err := fmt.Fprint(connection, "POST /v1/ingest HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n")
			line := formatLine("https://a.example/", 1, `"links":[]`)
			for chunks := httputil.NewChunkedWriter(connection); err == nil; time.Sleep(time.Second) {
				_, err = io.WriteString(chunks, line+"WARC-Type: response\n")
			}
		}()
		defer func() {
			_ = connection.Close()
			<-writerDone
		}()
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		var result api.IngestResponse
		require.NoError(t, json.NewDecoder(response.Body).Decode(&result))
		require.Len(t, result.Rejections, 1)
		require.Less(t, time.Since(startTime), ingest.RejectedStreamTimeout+20*time.Second)
	})
}
