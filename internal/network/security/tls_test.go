package security

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

func loadTestNodeTLS(t *testing.T, directory string) *tls.Config {
	t.Helper()
	config, err := LoadNodeTLS(filepath.Join(directory, NodeDirectoryName))
	require.NoError(t, err)
	return config
}

// replaceCertificate returns a copy of config that presents the certificate at path, if any.
func replaceCertificate(t *testing.T, config *tls.Config, path ...string) *tls.Config {
	t.Helper()
	config = config.Clone()
	config.Certificates = []tls.Certificate{{}}
	if len(path) > 0 {
		var err error
		config.Certificates[0], err = loadKeyPair(filepath.Join(path...))
		require.NoError(t, err)
	}
	// By default a client withholds a certificate whose issuer the server does not name.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &config.Certificates[0], nil }
	return config
}

// connectNodes returns why a call was refused, or "" if it reached the server.
func connectNodes(t *testing.T, client, server *tls.Config) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	grpcServer := rpc.NewServer([]grpc.ServerOption{grpc.Creds(rpc.NewCredentials(server, nil))})
	go func() { _ = grpcServer.Serve(listener) }()
	defer grpcServer.Stop()
	connection, err := rpc.Dial(listener.Addr().String(), []grpc.DialOption{grpc.WithTransportCredentials(rpc.NewCredentials(client, nil))})
	require.NoError(t, err)
	defer connection.Close()
	for {
		_, err = pb.NewCoordinatorClient(connection).Heartbeat(t.Context(), &pb.HeartbeatRequest{})
		if reason, isRefusal := rpc.GetRefusal(err); isRefusal {
			return reason
		} else if status.Code(err) == codes.Unimplemented {
			return ""
		}
		// A handshake can time out on a busy machine.
		require.ErrorContains(t, err, "deadline")
	}
}

func TestOnlyNodeCertificatesConnect(t *testing.T) {
	directory, foreignDirectory := createTestFiles(t), createTestFiles(t)
	node := loadTestNodeTLS(t, directory)
	foreign := replaceCertificate(t, node, foreignDirectory, NodeDirectoryName, nodeFileName)
	gateway := replaceCertificate(t, node, directory, GatewayDirectoryName, gatewayFileName)
	monitor := replaceCertificate(t, node, directory, MonitorDirectoryName, monitorFileName)
	const refusedByServer = "the peer refused the certificate of this process"

	require.Empty(t, connectNodes(t, replaceCertificate(t, node, directory, GatewayDirectoryName, nodeFileName), node))
	require.Contains(t, connectNodes(t, nil, node), "the peer requires TLS")
	require.Contains(t, connectNodes(t, node, nil), "this process requires TLS")
	require.Contains(t, connectNodes(t, replaceCertificate(t, node), node), refusedByServer)
	for _, other := range []*tls.Config{foreign, gateway, monitor} {
		require.Contains(t, connectNodes(t, other, node), refusedByServer)
		require.Contains(t, connectNodes(t, node, other), "failed to verify certificate")
	}
}

func TestRenewedCertificateWorksWithOldOne(t *testing.T) {
	directory := createTestFiles(t)
	old := loadTestNodeTLS(t, directory)
	require.NoError(t, os.Remove(filepath.Join(directory, NodeDirectoryName, nodeFileName)))
	_, err := CreateFiles(directory, nil)
	require.NoError(t, err)
	renewed := loadTestNodeTLS(t, directory)
	require.NotEqual(t, old.Certificates[0].Leaf.SerialNumber, renewed.Certificates[0].Leaf.SerialNumber)
	require.Empty(t, connectNodes(t, old, renewed))
	require.Empty(t, connectNodes(t, renewed, old))
}

func TestEachStepOfAuthorityRotationWorksWithThePreviousOne(t *testing.T) {
	directory, newDirectory := createTestFiles(t), createTestFiles(t)
	newAuthority := readFile(t, newDirectory, NodeDirectoryName, CAFileName)
	first := loadTestNodeTLS(t, directory)
	previous := first
	for _, step := range []struct{ fileName, content string }{
		{CAFileName, readFile(t, directory, NodeDirectoryName, CAFileName) + newAuthority},
		{nodeFileName, readFile(t, newDirectory, NodeDirectoryName, nodeFileName)},
		{CAFileName, newAuthority},
	} {
		writeFile(t, step.content, directory, NodeDirectoryName, step.fileName)
		current := loadTestNodeTLS(t, directory)
		require.Empty(t, connectNodes(t, previous, current))
		require.Empty(t, connectNodes(t, current, previous))
		previous = current
	}
	require.NotEmpty(t, connectNodes(t, first, previous))
}

func TestUnusableNodeCertificateIsRefusedAtStart(t *testing.T) {
	directory := createTestFiles(t)
	authority, err := loadKeyPair(filepath.Join(directory, authorityFileName))
	require.NoError(t, err)
	template := newLeafTemplate("expired", []string{NodeName}, x509.ExtKeyUsageServerAuth)
	template.NotAfter = time.Now().Add(-time.Hour)
	expired, err := issueCertificate(template, &authority)
	require.NoError(t, err)
	for content, expected := range map[string]string{
		string(expired): "node.pem expired at",
		readFile(t, createTestFiles(t), NodeDirectoryName, nodeFileName): "unknown authority",
		readFile(t, directory, GatewayDirectoryName, gatewayFileName):    "not a node certificate",
		readFile(t, directory, NodeDirectoryName, CAFileName):            "private key",
	} {
		writeFile(t, content, directory, NodeDirectoryName, nodeFileName)
		_, err := LoadNodeTLS(filepath.Join(directory, NodeDirectoryName))
		require.ErrorContains(t, err, expected)
	}
}

// publicListener is a loopback listener that reports another address.
type publicListener struct{ net.Listener }

func (publicListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero} }

func TestMonitoringOffLoopbackRequiresCertificates(t *testing.T) {
	directory := createTestFiles(t)
	node := loadTestNodeTLS(t, directory)
	server := httptest.NewUnstartedServer(nil)
	address := server.Listener.Addr().String()
	server.Listener, server.Config.Handler = ProtectMonitoring(publicListener{server.Listener}, http.NotFoundHandler(), node)
	server.Start()
	defer server.Close()
	listAllowedPaths := func(config *tls.Config) (paths []string) {
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		for _, path := range []string{"/healthz", "/readyz", "/metrics", "/debug/pprof/", "/healthz/../debug/pprof/"} {
			if response, err := client.Get("https://" + address + path); err == nil {
				require.NoError(t, response.Body.Close())
				if response.StatusCode != http.StatusForbidden {
					paths = append(paths, path)
				}
			}
		}
		return paths
	}
	require.Len(t, listAllowedPaths(node), 5)
	require.Equal(t, []string{"/healthz", "/readyz", "/metrics"}, listAllowedPaths(replaceCertificate(t, node, directory, MonitorDirectoryName, monitorFileName)))
	require.Equal(t, []string{"/healthz", "/readyz"}, listAllowedPaths(replaceCertificate(t, node)))
	require.Empty(t, listAllowedPaths(replaceCertificate(t, node, createTestFiles(t), NodeDirectoryName, nodeFileName)))
}

func TestMonitoringOnLoopbackRefusesOtherOrigins(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, handler := ProtectMonitoring(listener, http.NotFoundHandler(), nil)
	getStatusCode := func(host string, header http.Header) int {
		request, recorder := httptest.NewRequest(http.MethodGet, "http://"+host+"/debug/pprof/", nil), httptest.NewRecorder()
		request.Header = header
		handler.ServeHTTP(recorder, request)
		return recorder.Code
	}
	require.Equal(t, http.StatusNotFound, getStatusCode("localhost:1", nil))
	require.Equal(t, http.StatusNotFound, getStatusCode("[::1]:1", http.Header{"Sec-Fetch-Site": {"none"}}))
	require.Equal(t, http.StatusForbidden, getStatusCode("rebound.invalid:1", http.Header{"Sec-Fetch-Site": {"same-origin"}}))
	require.Equal(t, http.StatusForbidden, getStatusCode("localhost:1", http.Header{"Sec-Fetch-Site": {"cross-site"}}))
	require.Equal(t, http.StatusForbidden, getStatusCode("localhost:1", http.Header{"Origin": {"http://localhost:2"}}))
}

func TestIsLoopback(t *testing.T) {
	for _, address := range []string{"localhost", "localhost:1", "127.0.0.1:1", "127.1.2.3", "[::1]:1", "[::1]", "[::ffff:127.0.0.1]:1"} {
		require.True(t, IsLoopback(address), address)
	}
	for _, address := range []string{"", ":1", "0.0.0.0:1", "[::]:1", "192.0.2.1:1", "localhost.invalid:1", "127.0.0.1.invalid", "node1:1"} {
		require.False(t, IsLoopback(address), address)
	}
}
