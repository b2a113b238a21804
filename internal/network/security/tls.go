package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/network/rpc"
)

// The DNS names in certificates that give their holder a role. A role does not
// depend on an address, so one certificate serves any number of machines.
const (
	// NodeName allows every request to every node.
	NodeName = "node.cutwater.invalid"
	// MonitorName allows reading metrics.
	MonitorName = "monitor.cutwater.invalid"
)

// The entries of a TLS directory. A .pem file holds a certificate and its private key.
const (
	// CAFileName holds the certificates of the trusted authorities.
	CAFileName         = "ca.crt"
	authorityFileName  = "ca.pem"
	nodeFileName       = "node.pem"
	gatewayFileName    = "gateway.pem"
	monitorFileName    = "monitor.pem"
	tokenDirectoryName = "tokens"
)

// LoadCAFile returns the certificates in a PEM file.
func LoadCAFile(path string) (*x509.CertPool, error) {
	content, err := readTextFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}

// LoadNodeTLS returns the configuration for both ends of a connection between
// nodes. Each end requires a certificate for NodeName from an authority in ca.crt.
func LoadNodeTLS(directory string) (*tls.Config, error) {
	roots, err := LoadCAFile(filepath.Join(directory, CAFileName))
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, nodeFileName)
	certificate, err := loadKeyPair(path)
	if err != nil {
		return nil, err
	}
	intermediates, err := parseIntermediates(certificate)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if _, err := verifyNodeCertificate(certificate.Leaf, intermediates, roots); err != nil {
		return nil, fmt.Errorf("%s is not a node certificate of an authority in %s: %w", path, CAFileName, err)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		RootCAs:      roots,
		ServerName:   NodeName,
		ClientCAs:    roots,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !hasPeerName(&state, NodeName) {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: errors.New("the certificate is not for " + NodeName)}
			}
			return nil
		},
		SessionTicketsDisabled: true,
	}, nil
}

// LoadDialOptions returns the options of a client of nodes that has directory as its
// TLS directory. If that is empty there are none.
func LoadDialOptions(directory string) ([]grpc.DialOption, error) {
	if directory == "" {
		return nil, nil
	}
	config, err := LoadNodeTLS(directory)
	if err != nil {
		return nil, err
	}
	return []grpc.DialOption{grpc.WithTransportCredentials(rpc.NewCredentials(config, nil))}, nil
}

// hasPeerName reports whether the peer has a verified certificate for exactly name.
func hasPeerName(state *tls.ConnectionState, name string) bool {
	return len(state.VerifiedChains) > 0 && slices.Contains(state.VerifiedChains[0][0].DNSNames, name)
}

// GatewayCredentials are what a gateway needs to serve HTTPS and check tokens.
type GatewayCredentials struct {
	TLS    *tls.Config
	Tokens *Tokens
}

// LoadGatewayCredentials reads gateway.pem and the token hashes in directory.
func LoadGatewayCredentials(directory string) (*GatewayCredentials, error) {
	certificate, err := loadKeyPair(filepath.Join(directory, gatewayFileName))
	if err != nil {
		return nil, err
	}
	tokens, err := loadTokens(filepath.Join(directory, tokenDirectoryName))
	if err != nil {
		return nil, err
	}
	return &GatewayCredentials{TLS: &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}}, Tokens: tokens}, nil
}

// loadKeyPair reads a certificate that has not expired, and its private key.
func loadKeyPair(path string) (tls.Certificate, error) {
	content, err := readTextFile(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	certificate, err := tls.X509KeyPair(content, content)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("%s: %w", path, err)
	}
	if expiry := certificate.Leaf.NotAfter; time.Now().After(expiry) {
		return tls.Certificate{}, fmt.Errorf("%s expired at %s; 'cutwater cert --help' says how to renew it", path, expiry.Format(time.RFC3339))
	}
	return certificate, nil
}
