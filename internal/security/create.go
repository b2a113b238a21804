package security

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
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
// are missing, and never changes a file. The gateway's certificate is for
// gatewayHosts and for loopback. After an error, a second call completes the work.
func CreateFiles(directory string, gatewayHosts []string) ([]File, error) {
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
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if errors.Is(err, fs.ErrExist) {
		c.files = append(c.files, File{Path: relativePath})
		return nil
	} else if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	c.files = append(c.files, File{Path: relativePath, IsCreated: true})
	return nil
}

func isPresent(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
