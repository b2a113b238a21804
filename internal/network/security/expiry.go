package security

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
	"time"
)

// GetExpiry returns when peers stop accepting the certificate of config, which is a result of
// LoadNodeTLS or LoadGatewayCredentials: when the first certificate of its longest-lived chain expires.
func GetExpiry(config *tls.Config) time.Time {
	certificate := config.Certificates[0]
	// Loading has parsed them before.
	intermediates, _ := parseIntermediates(certificate)
	if config.RootCAs != nil {
		if chains, err := verifyNodeCertificate(certificate.Leaf, intermediates, config.RootCAs); err == nil {
			expiries := make([]time.Time, len(chains))
			for index, chain := range chains {
				expiries[index] = findFirstExpiry(chain)
			}
			return slices.MaxFunc(expiries, time.Time.Compare)
		}
	}
	// The authorities of a gateway's clients are unknown, so each certificate of the file counts.
	return findFirstExpiry(append(intermediates, certificate.Leaf))
}

func findFirstExpiry(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(first, second *x509.Certificate) int { return first.NotAfter.Compare(second.NotAfter) }).NotAfter
}

func parseIntermediates(certificate tls.Certificate) ([]*x509.Certificate, error) {
	return x509.ParseCertificates(slices.Concat(certificate.Certificate[1:]...))
}

func verifyNodeCertificate(leaf *x509.Certificate, intermediates []*x509.Certificate, roots *x509.CertPool) (chains [][]*x509.Certificate, err error) {
	pool := x509.NewCertPool()
	for _, intermediate := range intermediates {
		pool.AddCert(intermediate)
	}
	return leaf.Verify(x509.VerifyOptions{DNSName: NodeName, Roots: roots, Intermediates: pool})
}
