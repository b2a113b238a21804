package security

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/base/fileio"
)

// The subdirectories that CreateFiles makes, one for each kind of recipient.
const (
	NodeDirectoryName    = "node"
	GatewayDirectoryName = "gateway"
	ClientDirectoryName  = "client"
	MonitorDirectoryName = "monitor"
)

const (
	privateDirectoryMode = 0o700
	privateFileMode      = 0o600
	publicFileMode       = 0o644
	// tokenPrefix lets a secret scanner recognize a token.
	tokenPrefix = "cutwater_"
	// tokenIDBytes is how much of a token's hash is in the name of its file.
	tokenIDBytes = 4
)

// File is a file that CreateFiles created or found.
type File struct {
	// Path is relative to the directory.
	Path      string `json:"path"`
	IsCreated bool   `json:"created"`
	// Expiry is zero unless the file has a certificate with its key.
	Expiry time.Time `json:"expires_at,omitzero"`
}

// GetTokenPath returns where CreateFiles puts the token of scope in directory.
func GetTokenPath(directory string, scope Scope) string {
	return filepath.Join(directory, ClientDirectoryName, scope.String()+".token")
}

// CreateFiles creates in directory those of a cluster's certificates and tokens that
// are missing or empty, and never changes another file. The gateway's certificate is for
// gatewayHosts and for loopback. After an error, a second call completes the work.
func CreateFiles(directory string, gatewayHosts []string) ([]File, error) {
	lock, err := lockDirectory(directory)
	if err != nil {
		return nil, err
	}
	defer func() { _ = lock.Close() }()
	if err := removeEmptyFiles(directory); err != nil {
		return nil, err
	}
	c := &creator{directory: directory}
	if err := c.ensureAuthority(); err != nil {
		return c.files, err
	}
	const server, client = x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth
	for _, name := range []string{NodeDirectoryName, GatewayDirectoryName} {
		if _, err := c.ensureCertificate(filepath.Join(name, nodeFileName), newLeafTemplate("Cutwater node", []string{NodeName}, server, client)); err != nil {
			return c.files, err
		}
	}
	gatewayPath := filepath.Join(GatewayDirectoryName, gatewayFileName)
	gateway, err := c.ensureCertificate(gatewayPath, newLeafTemplate("Cutwater gateway", slices.Concat(gatewayHosts, []string{"localhost", "127.0.0.1", "::1"}), server))
	if err != nil {
		return c.files, err
	}
	for _, host := range gatewayHosts {
		if gateway.Leaf.VerifyHostname(host) != nil {
			return c.files, fmt.Errorf("%s exists and is not for host %s; remove it to get a new certificate", filepath.Join(directory, gatewayPath), host)
		}
	}
	if _, err := c.ensureCertificate(filepath.Join(MonitorDirectoryName, monitorFileName), newLeafTemplate("Cutwater monitor", []string{MonitorName}, client)); err != nil {
		return c.files, err
	}
	for _, name := range []string{NodeDirectoryName, GatewayDirectoryName, MonitorDirectoryName, ClientDirectoryName} {
		if err := c.ensureFile(filepath.Join(name, CAFileName), publicFileMode, encodeCertificate(c.authority.Leaf.Raw)); err != nil {
			return c.files, err
		}
	}
	for _, scope := range tokenScopes {
		if err := c.ensureToken(scope); err != nil {
			return c.files, err
		}
	}
	return c.files, nil
}

type creator struct {
	directory string
	// authority is nil until ensureAuthority has returned.
	authority *tls.Certificate
	files     []File
}

func (c *creator) ensureAuthority() error {
	// A second authority would issue certificates that the existing files do not trust.
	if path := filepath.Join(c.directory, authorityFileName); !isPresent(path) {
		for _, name := range []string{"", NodeDirectoryName, GatewayDirectoryName, MonitorDirectoryName, ClientDirectoryName} {
			if caPath := filepath.Join(c.directory, name, CAFileName); isPresent(caPath) {
				return fmt.Errorf("%s exists, but the key of its authority, %s, does not; restore it, or use a new directory", caPath, path)
			}
		}
	}
	authority, err := c.ensureCertificate(authorityFileName, newAuthorityTemplate())
	c.authority = &authority
	return err
}

// ensureCertificate returns the certificate at relativePath, which it issues if there is none.
func (c *creator) ensureCertificate(relativePath string, template *x509.Certificate) (tls.Certificate, error) {
	content, err := issueCertificate(template, c.authority)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("issue %s: %w", relativePath, err)
	}
	if err := c.ensureFile(relativePath, privateFileMode, content); err != nil {
		return tls.Certificate{}, err
	}
	certificate, err := loadKeyPair(filepath.Join(c.directory, relativePath))
	if err == nil {
		c.files[len(c.files)-1].Expiry = certificate.Leaf.NotAfter
	}
	return certificate, err
}

// ensureToken gives the clients a token of scope, and the gateway its hash. A
// token's hash has a file of its own, so the previous token stays valid.
func (c *creator) ensureToken(scope Scope) error {
	// A token that is there already gets no hash: removing that revokes it for good.
	if isPresent(GetTokenPath(c.directory, scope)) {
		c.files = append(c.files, File{Path: GetTokenPath("", scope)})
		return nil
	}
	token := tokenPrefix + rand.Text()
	hash := hashToken(token)
	hashPath := filepath.Join(GatewayDirectoryName, tokenDirectoryName, fmt.Sprintf("%s-%x", scope, hash[:tokenIDBytes]))
	if err := c.ensureFile(hashPath, privateFileMode, []byte(hex.EncodeToString(hash)+"\n")); err != nil {
		return err
	}
	return c.ensureFile(GetTokenPath("", scope), privateFileMode, []byte(token+"\n"))
}

// ensureFile creates a file with content unless it exists, and appends it to c.files.
func (c *creator) ensureFile(relativePath string, mode fs.FileMode, content []byte) error {
	path := filepath.Join(c.directory, relativePath)
	if err := os.MkdirAll(filepath.Dir(path), privateDirectoryMode); err != nil {
		return err
	}
	if isPresent(path) {
		c.files = append(c.files, File{Path: relativePath})
		return nil
	}
	if err := cmp.Or(fileio.ReplaceFileWithMode(path, content, mode), fileio.SyncParents(filepath.Dir(path), filepath.Dir(filepath.Clean(c.directory)))); err != nil {
		return err
	}
	c.files = append(c.files, File{Path: relativePath, IsCreated: true})
	return nil
}

// lockDirectory creates directory, and excludes other calls of CreateFiles until the result is closed.
func lockDirectory(directory string) (io.Closer, error) {
	if err := os.MkdirAll(directory, privateDirectoryMode); err != nil {
		return nil, err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := fileio.LockFile(lock); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", directory, err), lock.Close())
	}
	return lock, nil
}

// removeEmptyFiles removes what an earlier release has left if the power failed while it created a file.
func removeEmptyFiles(directory string) error {
	for _, pattern := range []string{authorityFileName, "*/*.pem", "*/" + CAFileName, ClientDirectoryName + "/*.token", GatewayDirectoryName + "/" + tokenDirectoryName + "/*-*"} {
		names, _ := fs.Glob(os.DirFS(directory), pattern) // It fails only for a malformed pattern.
		for _, name := range names {
			if info, err := os.Lstat(filepath.Join(directory, name)); err == nil && info.Mode().IsRegular() && info.Size() == 0 {
				if err := os.Remove(filepath.Join(directory, name)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func isPresent(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
