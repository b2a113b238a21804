package rpc_test

import (
	"crypto/tls"
	"crypto/x509"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: the server's deadline ends the connection before the client's preface arrives.
func TestHandshakeWithTLSPassesDelayedLink(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	clientConfig := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	clientConfig.RootCAs.AddCert(certificateSource.Certificate())
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		var network memnet.Network
		network.AddDelay([]string{"server"}, []string{"client"}, 2200*time.Millisecond)
		listener, err := network.NewHost("server").Listen("server:1")
		require.NoError(t, err)
		server := rpc.NewServer([]grpc.ServerOption{grpc.Creds(rpc.NewCredentials(&tls.Config{Certificates: certificateSource.TLS.Certificates}, nil))})
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		connection, err := rpc.Dial("server:1", []grpc.DialOption{
			grpc.WithContextDialer(network.NewHost("client").Dial), rpc.WithConnectTimeout(time.Minute), grpc.WithTransportCredentials(rpc.NewCredentials(clientConfig, nil)),
		})
		require.NoError(t, err)
		defer connection.Close()
		_, err = pb.NewCoordinatorClient(connection).Identify(t.Context(), &pb.Empty{})
		require.Equal(t, codes.Unimplemented, status.Code(err), "%v", err)
	})
}
