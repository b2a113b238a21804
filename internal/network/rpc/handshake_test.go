package rpc

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/proto/pb"
)

// logLines receives each record of a text handler.
type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func newTestHandshaker(protocol Protocol) (*handshaker, logLines) {
	lines := make(logLines, 100)
	h := NewCredentials(nil, slog.New(slog.NewTextHandler(lines, nil))).(*handshaker)
	h.greeting.Protocol = protocol
	return h, lines
}

func callHeartbeat(t *testing.T, address string, options ...grpc.DialOption) error {
	connection, err := Dial(address, options)
	require.NoError(t, err)
	defer connection.Close()
	_, err = pb.NewCoordinatorClient(connection).Heartbeat(t.Context(), &pb.HeartbeatRequest{})
	return err
}

func TestProtocolVersionsMustBeCompatible(t *testing.T) {
	for name, test := range map[string]struct {
		client, server       Protocol
		clientLog, serverLog string
	}{
		"same release":        {client: Protocol{3, 2}, server: Protocol{3, 2}},
		"server one ahead":    {client: Protocol{1, 1}, server: Protocol{2, 1}},
		"client one ahead":    {client: Protocol{2, 1}, server: Protocol{1, 1}},
		"minimum just raised": {client: Protocol{2, 1}, server: Protocol{2, 2}},
		"client too old": {Protocol{1, 1}, Protocol{3, 2},
			"the peer has protocol version 3 and needs at least 2, while this process has protocol version 1 and needs at least 1",
			"the peer has protocol version 1 and needs at least 1, while this process has protocol version 3 and needs at least 2"},
		"server too old": {Protocol{2, 2}, Protocol{1, 1},
			"the peer has protocol version 1 and needs at least 1, while this process has protocol version 2 and needs at least 2",
			"the peer has protocol version 2 and needs at least 2, while this process has protocol version 1 and needs at least 1"},
	} {
		t.Run(name, func(t *testing.T) {
			client, clientLines := newTestHandshaker(test.client)
			serverHandshaker, serverLines := newTestHandshaker(test.server)
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			server := NewServer([]grpc.ServerOption{grpc.Creds(serverHandshaker)})
			go func() { _ = server.Serve(listener) }()
			defer server.Stop()

			err = callHeartbeat(t, listener.Addr().String(), grpc.WithTransportCredentials(client))
			reason, isRefusal := GetRefusal(err)
			if test.clientLog == "" {
				require.False(t, isRefusal)
				require.Equal(t, codes.Unimplemented, status.Code(err), "the call reaches the server: %v", err)
				return
			}
			require.True(t, isRefusal, err)
			require.Equal(t, test.clientLog+"; upgrade the older one", reason)
			require.Contains(t, <-clientLines, test.clientLog)
			require.Contains(t, <-serverLines, test.serverLog)

			require.Error(t, callHeartbeat(t, listener.Addr().String(), grpc.WithTransportCredentials(client)))
			require.Empty(t, clientLines, "a repeated refusal is not logged at once")
		})
	}
}

// Failure: coordinators wait, in a rebuild, for registrations that a store of version 4 never sends.
func TestPeerWithoutRenewedRegistrationsIsRefused(t *testing.T) {
	client, _ := newTestHandshaker(Protocol{Version: 4, MinPeerVersion: 4})
	serverHandshaker, _ := newTestHandshaker(CurrentProtocol)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer([]grpc.ServerOption{grpc.Creds(serverHandshaker)})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	err = callHeartbeat(t, listener.Addr().String(), grpc.WithTransportCredentials(client))
	_, isRefusal := GetRefusal(err)
	require.True(t, isRefusal, err)
}

// Every release must be able to read the greeting of every other.
func TestGreetingLayoutIsFixed(t *testing.T) {
	var buffer bytes.Buffer
	require.NoError(t, greeting{greetingMagic, Protocol{Version: 0x0102, MinPeerVersion: 3}, true}.send(&buffer))
	require.Equal(t, "cutwater\n\x01\x02\x00\x03\x01", buffer.String())
}

func TestOnlyAnAnswerIsARefusal(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = connection.Close()
		}
	}()
	err = callHeartbeat(t, listener.Addr().String())
	_, isRefusal := GetRefusal(err)
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.False(t, isRefusal, "a node that is stopping closes connections: %v", err)

	httpServer := httptest.NewServer(http.NotFoundHandler())
	defer httpServer.Close()
	reason, _ := GetRefusal(callHeartbeat(t, strings.TrimPrefix(httpServer.URL, "http://")))
	require.Equal(t, "the peer does not speak the protocol of Cutwater nodes", reason)
}

// The greeting in clear text may have been altered on its way.
func TestGreetingInsideTLSIsChecked(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		defer connection.Close()
		// After a failure here, the client's error is not the expected one.
		_, _ = receiveGreeting(connection)
		_ = greeting{greetingMagic, CurrentProtocol, true}.send(connection)
		secured := tls.Server(connection, &tls.Config{Certificates: certificateSource.TLS.Certificates, NextProtos: []string{"h2"}})
		_ = greeting{greetingMagic, Protocol{999, 999}, true}.send(secured)
	}()
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	config.RootCAs.AddCert(certificateSource.Certificate())
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, _, err = NewCredentials(config, nil).ClientHandshake(t.Context(), "", connection)
	require.ErrorContains(t, err, "the peer has protocol version 999")
}
