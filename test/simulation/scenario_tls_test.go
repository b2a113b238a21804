package simulation

import (
	"path/filepath"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/network/security"
)

// prepareTLS replaces the cluster by one whose nodes use TLS, and ingests pages.
func prepareTLS(c *scenario) (runRound func()) {
	tlsDirectory := filepath.Join(c.directory, "tls")
	_, err := security.CreateFiles(tlsDirectory, nil)
	require.NoError(c.t, err)
	config, err := security.LoadNodeTLS(filepath.Join(tlsDirectory, security.NodeDirectoryName))
	require.NoError(c.t, err)
	credentials := rpc.NewCredentials(config, c.logger)
	c.tlsDialOptions, c.tlsServerOptions = []grpc.DialOption{grpc.WithTransportCredentials(credentials)}, []grpc.ServerOption{grpc.Creds(credentials)}
	c.replaceCluster()
	return func() {
		c.pages.ingestGradually(c.pages.drawVersions(c.pages.drawURLs(18)))
		c.pages.waitForIndex()
		c.pages.compareViews()
	}
}
