package cli

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/api"
)

// Failure: every attempt ends in the middle of its upload.
func TestIngestTimeoutStartsAfterTheUpload(t *testing.T) {
	for name, isAnswered := range map[string]bool{"slow upload": true, "no end of the response": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var network memnet.Network
				serverHost, clientHost := network.NewHost("gateway"), network.NewHost("client")
				defer serverHost.Close()
				defer clientHost.Close()
				listener, err := serverHost.Listen("127.0.0.1:7400")
				require.NoError(t, err)
				server := &http.Server{ReadHeaderTimeout: time.Hour, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					_, _ = io.Copy(io.Discard, request.Body)
					writer.Header().Set("Content-Type", "application/json")
					for !isAnswered && request.Context().Err() == nil {
						_, _ = io.WriteString(writer, " ")
						_ = http.NewResponseController(writer).Flush()
						time.Sleep(time.Second)
					}
					_, _ = io.WriteString(writer, `{"committed":1}`)
				})}
				go func() { assert.ErrorIs(t, server.Serve(listener), http.ErrServerClosed) }()
				defer time.Sleep(time.Minute)
				defer server.Close()
				gateway, err := api.NewClient("http://127.0.0.1:7400")
				require.NoError(t, err)
				defer gateway.Close()
				gateway.SetDialer(func(ctx context.Context, _, address string) (net.Conn, error) {
					opened, err := clientHost.Dial(ctx, address)
					return slowUploadConnection{opened}, err
				})

				_, attemptCount, err := sendIngestRequest(t.Context(), &connection{gateway: gateway}, make([]byte, 300*uploadBytesPerSecond), ingestOptions{priority: api.PriorityLive})
				require.Equal(t, 1, attemptCount)
				if isAnswered {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, errRequestTimeout)
				}
			})
		})
	}
}

const uploadBytesPerSecond = 2 << 10

type slowUploadConnection struct{ net.Conn }

func (c slowUploadConnection) Write(content []byte) (int, error) {
	time.Sleep(time.Duration(len(content)) * time.Second / uploadBytesPerSecond)
	return c.Conn.Write(content)
}
