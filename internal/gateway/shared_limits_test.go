package gateway

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/security"
	"github.com/cutwater/cutwater/test/knownbug"
)

// memoryGateway is a TLS gateway on an in-memory network, whose cluster has no worker.
type memoryGateway struct {
	tokens  map[security.Scope]string
	dial    func() net.Conn
	dialTLS func() rawConnection
}

func runWithMemoryGateway(t *testing.T, test func(*testing.T, memoryGateway)) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const address = "localhost:7400"
		network := new(memnet.Network)
		cluster, host := clustertest.Start(t, clustertest.Options{Network: network}), network.NewHost("gateway")
		listener, err := host.Listen(address)
		require.NoError(t, err)
		gateway, tokens := launchTLSGatewayWithConfig(t, Config{Listener: listener, Coordinators: cluster.Coordinators(), DialOptions: []grpc.DialOption{grpc.WithContextDialer(host.Dial)}})
		tlsConfig := &tls.Config{ServerName: "localhost", RootCAs: gateway.httpClient.Transport.(*http.Transport).TLSClientConfig.RootCAs, CurvePreferences: []tls.CurveID{tls.X25519}}
		time.Sleep(10 * time.Second) // The gateway opens the index in this virtual time.
		dial := func() net.Conn {
			connection, err := host.Dial(t.Context(), address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
			return connection
		}
		test(t, memoryGateway{tokens, dial, func() rawConnection { return newRawConnection(t, tls.Client(dial(), tlsConfig), nil) }})
	})
}

func TestSlowClientIsServedAtConnectionLimit(t *testing.T) {
	runWithMemoryGateway(t, func(t *testing.T, gateway memoryGateway) {
		sendSlowRequest := func(otherConnectionCount int) error {
			connection := gateway.dialTLS()
			_, err := fmt.Fprint(connection, "GET /v1/count?url=https://a.example/ HTTP/1.1\r\nHost: localhost\r\n")
			require.NoError(t, err)
			for range otherConnectionCount {
				gateway.dial()
			}
			time.Sleep(3 * time.Second)
			if _, err := fmt.Fprintf(connection, "Authorization: Bearer %s\r\n\r\n", gateway.tokens[security.ScopeRead]); err != nil {
				return err
			}
			_, err = connection.reader.ReadByte()
			return err
		}
		require.NoError(t, sendSlowRequest(0))
		err := sendSlowRequest(maxConnections + 1)
		knownbug.ExpectFailure(t, "connections-without-token-evict-slow-client", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestWaitsOfReadTokenLeaveCapacityForAdminToken(t *testing.T) {
	runWithMemoryGateway(t, func(t *testing.T, gateway memoryGateway) {
		admin, adminToken := gateway.dialTLS(), gateway.tokens[security.ScopeAdmin]
		admin.sendRequest("POST /v1/ingest", adminToken, []byte(formatLine("https://a.example/", 1, `"links":[]`)))
		require.Equal(t, http.StatusOK, admin.readStatusCode())
		sendWait := func() int {
			connection := gateway.dialTLS()
			connection.sendRequest("POST /v1/wait?timeout=1s", adminToken, nil)
			return connection.readStatusCode()
		}
		expectedStatusCode := sendWait()
		require.NotEqual(t, http.StatusTooManyRequests, expectedStatusCode)
		const waitLimit = 1024
		for range waitLimit {
			gateway.dialTLS().sendRequest("POST /v1/wait", gateway.tokens[security.ScopeRead], nil)
		}
		time.Sleep(time.Millisecond) // Virtual time advances once every request is blocked.
		statusCode := sendWait()
		knownbug.ExpectFailure(t, "read-token-fills-shared-limits", func(t require.TestingT) { require.Equal(t, expectedStatusCode, statusCode) })
	})
}

// On a socket, a write after the gateway's close causes a reset, which discards the unread refusal.
func TestGatewayReadsRefusedUploadThatLastsTwoMinutes(t *testing.T) {
	runWithMemoryGateway(t, func(t *testing.T, gateway memoryGateway) {
		// sendUpload returns the error of a read after secondCount seconds of an unfinished upload.
		sendUpload := func(secondCount int) error {
			connection := gateway.dialTLS()
			_, err := fmt.Fprintf(connection, "POST /v1/ingest?unknown=1 HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n",
				gateway.tokens[security.ScopeWrite], 1<<20)
			require.NoError(t, err)
			require.Equal(t, http.StatusBadRequest, connection.readStatusCode())
			for range secondCount {
				time.Sleep(time.Second)
				if _, err := connection.Write(make([]byte, 1<<12)); err != nil {
					return err
				}
			}
			require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Millisecond)))
			_, err = connection.reader.ReadByte()
			return err
		}
		require.ErrorIs(t, sendUpload(30), os.ErrDeadlineExceeded)
		err := sendUpload(120)
		knownbug.ExpectFailure(t, "long-refused-upload-is-reset", func(t require.TestingT) { require.ErrorIs(t, err, os.ErrDeadlineExceeded) })
	})
}
