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
	"github.com/cutwater/cutwater/internal/network/security"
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
		// sendSlowRequest opens otherConnectionCount connections from the same address, which send otherContent.
		sendSlowRequest := func(otherConnectionCount int, otherContent string) error {
			connection := gateway.dialTLS()
			_, err := fmt.Fprint(connection, "GET /v1/count?url=https://a.example/ HTTP/1.1\r\nHost: localhost\r\n")
			require.NoError(t, err)
			for range otherConnectionCount {
				_, err := fmt.Fprint(gateway.dial(), otherContent)
				require.NoError(t, err)
			}
			time.Sleep(3 * time.Second)
			if _, err := fmt.Fprintf(connection, "Authorization: Bearer %s\r\n\r\n", gateway.tokens[security.ScopeRead]); err != nil {
				return err
			}
			_, err = connection.reader.ReadByte()
			return err
		}
		require.NoError(t, sendSlowRequest(0, ""))
		require.NoError(t, sendSlowRequest(maxConnections+1, ""))
		time.Sleep(2 * readHeaderTimeout)
		const tlsHandshakeType = "\x16"
		err := sendSlowRequest(maxConnections+1, tlsHandshakeType)
		knownbug.ExpectFailure(t, "connections-without-token-evict-slow-client", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestStreamIsRefusedForHTTP10OverTLS(t *testing.T) {
	runWithMemoryGateway(t, func(t *testing.T, gateway memoryGateway) {
		sendRequest := func(target, header string) *http.Response {
			connection := gateway.dialTLS()
			_, err := fmt.Fprintf(connection, "GET %s HTTP/1.0\r\nHost: localhost\r\n%sAuthorization: Bearer %s\r\n\r\n", target, header, gateway.tokens[security.ScopeRead])
			require.NoError(t, err)
			response, err := http.ReadResponse(connection.reader, nil)
			require.NoError(t, err)
			return response
		}
		for target, expectedStatusCode := range map[string]int{
			"/v1/export/pages.jsonl": http.StatusBadRequest, "/v1/changes": http.StatusBadRequest, "/v1/count?url=https://a.example/": http.StatusOK,
		} {
			direct, fromNginx := sendRequest(target, ""), sendRequest(target, "Connection: close\r\n")
			require.Equal(t, expectedStatusCode, direct.StatusCode, target)
			require.Positive(t, direct.ContentLength, target)
			require.Equal(t, http.StatusOK, fromNginx.StatusCode, target)
		}
	})
}

func TestSharedSemaphoreLeavesCapacityForEachToken(t *testing.T) {
	shared := newSharedSemaphore(64)
	acquireAll := func(tokenName string, scope security.Scope) (share tokenShare, heldCount int64) {
		share = shared.getShare(&request{tokenName: tokenName, grantedScope: scope})
		for share.TryAcquire(1) {
			heldCount++
		}
		return share, heldCount
	}
	for range 2 {
		first, firstCount := acquireAll("read-first", security.ScopeRead)
		second, secondCount := acquireAll("write-second", security.ScopeWrite)
		admin, adminCount := acquireAll("admin-third", security.ScopeAdmin)
		require.Equal(t, []int64{48, 12, 4}, []int64{firstCount, secondCount, adminCount})
		first.Release(firstCount)
		second.Release(secondCount)
		admin.Release(adminCount)
		require.True(t, first.TryAcquire(1) && first.tryGrow(1, 64), "the only request of a token")
		first.Release(64)
	}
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
		require.Equal(t, expectedStatusCode, sendWait())
	})
}

// On a socket, a write after the gateway's close causes a reset, which discards the unread refusal.
func TestGatewayReadsRefusedUploadThatLastsTwoMinutes(t *testing.T) {
	runWithMemoryGateway(t, func(t *testing.T, gateway memoryGateway) {
		// sendUpload returns the error of a read after secondCount seconds of an unfinished upload.
		sendUpload := func(secondCount int, lengthHeader, piece string) error {
			connection := gateway.dialTLS()
			require.NoError(t, connection.SetDeadline(time.Time{}))
			_, err := fmt.Fprintf(connection, "POST /v1/ingest?unknown=1 HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n",
				gateway.tokens[security.ScopeWrite], lengthHeader)
			require.NoError(t, err)
			require.Equal(t, http.StatusBadRequest, connection.readStatusCode())
			for range secondCount {
				time.Sleep(time.Second)
				if _, err := fmt.Fprint(connection, piece); err != nil {
					return err
				}
			}
			require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Millisecond)))
			_, err = connection.reader.ReadByte()
			return err
		}
		const piece = "1\r\nx\r\n"
		require.ErrorIs(t, sendUpload(120, "Content-Length: 1048576", piece), os.ErrDeadlineExceeded)
		require.ErrorIs(t, sendUpload(30, "Transfer-Encoding: chunked", piece), os.ErrDeadlineExceeded)
		err := sendUpload(120, "Transfer-Encoding: chunked", piece)
		knownbug.ExpectFailure(t, "long-refused-upload-is-reset", func(t require.TestingT) { require.ErrorIs(t, err, os.ErrDeadlineExceeded) })
	})
}
