package launcher

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/security"
)

// getTLSPath returns a path in the directory of the certificates and tokens, or ""
// without EnableTLS.
func (c *Config) getTLSPath(elements ...string) string {
	if !c.EnableTLS {
		return ""
	}
	return filepath.Join(c.DataDirectory, tlsDirectoryName, filepath.Join(elements...))
}

// prepareTLS creates the missing certificates and tokens, and returns the credentials
// of an administrator. They are zero without TLS. It sets EnableTLS if an earlier run
// has left certificates, so that a restart does not drop authentication.
func prepareTLS(config *Config) (api.Credentials, error) {
	if _, err := os.Lstat(filepath.Join(config.DataDirectory, tlsDirectoryName)); !config.EnableTLS && errors.Is(err, fs.ErrNotExist) {
		return api.Credentials{}, nil
	}
	config.EnableTLS = true
	if _, err := security.CreateFiles(config.getTLSPath(), nil); err != nil {
		return api.Credentials{}, fmt.Errorf("create certificates: %w", err)
	}
	token, err := security.ReadTokenFile(security.GetTokenPath(config.getTLSPath(), security.ScopeAdmin))
	return api.Credentials{CAFile: config.getTLSPath(security.ClientDirectoryName, security.CAFileName), Token: token}, err
}

// GetCredentials returns what a client of the gateway needs for every scope.
func (c *Cluster) GetCredentials() api.Credentials { return c.credentials }

// GetNodeTLSDirectory returns the client.Config.TLSDirectory for the cluster.
func (c *Cluster) GetNodeTLSDirectory() string {
	return c.config.getTLSPath(security.NodeDirectoryName)
}
