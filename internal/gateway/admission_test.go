package gateway

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/security"
)

func TestRoutesWithBodyAreThoseOfTheDocument(t *testing.T) {
	operations := listOperations(t)
	for _, route := range listRoutes() {
		require.Equal(t, operations[route.method+" "+route.path].RequestBody != nil, route.takesBody(), route.path)
	}
}

// Failure: a request with a lesser scope reserves the capacity that uploads in parts need.
func TestOnlyWritersReserveTheUploadCapacityOfWriters(t *testing.T) {
	t.Parallel()
	gateway, tokens := launchTLSGateway(t, clustertest.Start(t, clustertest.Options{}).Coordinators())
	waitUntil(t, func() bool { return gateway.CheckReady(t.Context()) == nil })
	sendFirstPart := func(method, path string, scope security.Scope, length int, content string) int {
		request, err := http.NewRequestWithContext(t.Context(), method, gateway.endpoint+path, strings.NewReader(content))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+tokens[scope])
		request.Header.Set("Cutwater-Upload-Length", fmt.Sprint(length))
		request.Header.Set("Cutwater-Upload-Part", path+" 0 0")
		response, err := gateway.httpClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	require.Equal(t, http.StatusOK, sendFirstPart(http.MethodGet, "/v1/ready", security.ScopePublic, api.MaxChunkBytes, "part"))
	require.Equal(t, http.StatusAccepted, sendFirstPart(http.MethodPost, "/v1/lookup", security.ScopeRead, maxLookupBodyBytes, "part"))
	require.Equal(t, http.StatusBadRequest, sendFirstPart(http.MethodPost, "/v1/ingest", security.ScopeWrite, api.MaxChunkBytes, ""))
	require.Equal(t, http.StatusAccepted, sendFirstPart(http.MethodPost, "/v1/ingest", security.ScopeWrite, api.MaxChunkBytes, "part"))
}

// rawConnection sends HTTP requests byte by byte.
type rawConnection struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

func newRawConnection(t *testing.T, connection net.Conn, err error) rawConnection {
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(conditionTimeout)))
	return rawConnection{connection, t, bufio.NewReader(connection)}
}

func (g *testGateway) dialRaw() rawConnection {
	connection, err := net.Dial("tcp", strings.TrimPrefix(g.endpoint, "http://"))
	return newRawConnection(g.t, connection, err)
}

func (c rawConnection) sendRequest(methodAndTarget, token string, body []byte) {
	_, err := fmt.Fprintf(c, "%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", methodAndTarget, token, len(body), body)
	require.NoError(c.t, err)
}

func (c rawConnection) readStatusCode() int {
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.t, err)
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(c.t, err)
	return response.StatusCode
}

// Failure: the handler never reads the body, so the server does not notice the disconnection.
func TestAbandonedWaitWithBodyEnds(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, clustertest.Start(t, clustertest.Options{}), defaultIngestLimits)
	gateway.ingestLines(formatLine("https://a.example/", 1, `"links":[]`))
	connection := gateway.dialRaw()
	connection.sendRequest("POST /v1/wait", "", []byte("{}"))
	require.NoError(t, connection.Conn.(*net.TCPConn).CloseWrite())
	// No worker runs, so only the end of the request's context ends the wait.
	require.NotEqual(t, http.StatusOK, connection.readStatusCode())
}

// Failure: a client that writes its whole body before it reads gets a connection reset.
func TestRefusalReachesClientThatSendsItsWholeBodyFirst(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, clustertest.Start(t, clustertest.Options{}), defaultIngestLimits)
	for _, target := range []string{"/v1/ingest?unknown=1", "/v1/lookup"} {
		connection := gateway.dialRaw()
		connection.sendRequest("POST "+target, "", bytes.Repeat([]byte(" "), 24<<20))
		require.Contains(t, []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge}, connection.readStatusCode())
	}
	chunked, content := gateway.dialRaw(), bytes.Repeat([]byte(" "), 24<<20)
	_, err := fmt.Fprintf(chunked, "POST /v1/ingest?unknown=1 HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(content), content)
	require.NoError(t, err)
	require.Equal(t, http.StatusBadRequest, chunked.readStatusCode())
}

// Failure: idle connections without a token occupy the whole limit.
func TestConnectionsWithoutTokenYieldToNewOnes(t *testing.T) {
	// In real time, the first connections can time out before the limit is reached.
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const address = "localhost:7400"
		network := new(memnet.Network)
		host, clientHost := network.NewHost("gateway"), network.NewHost("client")
		listener, err := host.Listen(address)
		require.NoError(t, err)
		// No coordinator runs, so a request that is admitted gets 503.
		gateway, tokens := launchTLSGatewayWithConfig(t, Config{Listener: listener, Coordinators: []string{"localhost:7401"}, DialOptions: []grpc.DialOption{grpc.WithContextDialer(host.Dial)}})
		tlsConfig := gateway.httpClient.Transport.(*http.Transport).TLSClientConfig.Clone()
		tlsConfig.ServerName = "localhost"
		dialTLS := func() rawConnection {
			connection, err := clientHost.Dial(t.Context(), address)
			return newRawConnection(t, tls.Client(connection, tlsConfig), err)
		}
		sendQuery := func(connection rawConnection, token string) int {
			connection.sendRequest("GET /v1/count?url=https://a.example/", token, nil)
			return connection.readStatusCode()
		}
		authorized, anonymous := dialTLS(), dialTLS()
		require.Equal(t, http.StatusServiceUnavailable, sendQuery(authorized, tokens[security.ScopeRead]))
		require.Equal(t, http.StatusUnauthorized, sendQuery(anonymous, ""))
		require.NoError(t, anonymous.SetDeadline(time.Now().Add(idleTimeout/2)))
		for range maxConnections + maxConnections/8 {
			connection, err := clientHost.Dial(t.Context(), address)
			newRawConnection(t, connection, err)
		}
		_, err = anonymous.reader.ReadByte()
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, http.StatusServiceUnavailable, sendQuery(dialTLS(), tokens[security.ScopeRead]))
		require.Equal(t, http.StatusServiceUnavailable, sendQuery(authorized, tokens[security.ScopeRead]))
	})
}

// Failure: the server closes a connection that it accepted just before its port, without a response.
func TestStoppingGatewayAnswersConnectionThatItHasAccepted(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const shutdownDelay = 8 * time.Second
		network := new(memnet.Network)
		cluster := clustertest.Start(t, clustertest.Options{Network: network})
		host := network.NewHost("gateway")
		listener, err := host.Listen("localhost:7400")
		require.NoError(t, err)
		ctx, stop := context.WithCancel(t.Context())
		result := make(chan error, 1)
		go func() {
			result <- Run(ctx, Config{Listener: listener, Coordinators: cluster.Coordinators(), DialOptions: []grpc.DialOption{grpc.WithContextDialer(host.Dial)}, ShutdownDelay: shutdownDelay, Logger: slog.New(slog.DiscardHandler)})
		}()
		time.Sleep(time.Minute)
		stop()
		time.Sleep(shutdownDelay - 10*time.Millisecond)
		dialed, err := network.NewHost("proxy").Dial(t.Context(), "localhost:7400")
		connection := newRawConnection(t, dialed, err)
		time.Sleep(20 * time.Millisecond)
		connection.sendRequest("GET /v1/count?url=https://a.example/", "", nil)
		require.Equal(t, http.StatusOK, connection.readStatusCode())
		require.NoError(t, <-result)
	})
}
