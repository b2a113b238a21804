package bench

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
)

func TestDelayProxyAddsOneRoundTripToPipelinedWrites(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const roundTrip, message = time.Second, "abcdef"
		host := new(memnet.Network).NewHost("host")
		defer host.Close()
		server, err := host.Listen("server")
		require.NoError(t, err)
		go func() {
			if connection, err := server.Accept(); err == nil {
				_, _ = io.CopyN(connection, connection, int64(len(message)))
				connection.Close()
			}
		}()
		proxy, err := host.Listen("proxy")
		require.NoError(t, err)
		go newDelayProxy(roundTrip).serveConnections(proxy, func() (net.Conn, error) { return host.Dial(t.Context(), "server") })

		connection, err := host.Dial(t.Context(), "proxy")
		require.NoError(t, err)
		startTime := time.Now()
		for _, character := range []byte(message) {
			_, err := connection.Write([]byte{character})
			require.NoError(t, err)
			time.Sleep(time.Millisecond)
		}
		response, err := io.ReadAll(connection)
		require.NoError(t, err)
		require.Equal(t, message, string(response))
		require.InEpsilon(t, roundTrip, time.Since(startTime), 0.02)
	})
}
