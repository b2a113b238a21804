package security

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// writeChain writes a root, and an intermediate and a leaf for nodes and gateways, with expiries in that order.
func writeChain(t *testing.T, expiries [3]time.Time) (directory string) {
	var parent *x509.Certificate
	var parentKey ed25519.PrivateKey
	var blocks [][]byte
	for index, name := range []string{"root", "intermediate", NodeName} {
		publicKey, key, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, NotAfter: expiries[index], BasicConstraintsValid: true, IsCA: name != NodeName}
		if parent == nil {
			parent, parentKey = template, key
		}
		encoded, err := x509.CreateCertificate(rand.Reader, template, parent, publicKey, parentKey)
		require.NoError(t, err)
		parent, parentKey, blocks = template, key, append(blocks, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}))
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(parentKey)
	require.NoError(t, err)
	directory = t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, CAFileName), blocks[0], 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, nodeFileName), slices.Concat(blocks[2], blocks[1], pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})), 0o600))
	return directory
}

func TestExpiryIsTheFirstOfTheChain(t *testing.T) {
	t.Parallel()
	early := time.Now().Add(time.Hour).Truncate(time.Second).UTC()
	late := early.Add(time.Hour)
	for index, name := range []string{"root", "intermediate", "leaf"} {
		expiries := [3]time.Time{late, late, late}
		expiries[index] = early
		config, err := LoadNodeTLS(writeChain(t, expiries))
		require.NoError(t, err)
		require.Equal(t, early, GetExpiry(config), name)
		if config.RootCAs = nil; name != "root" {
			require.Equal(t, early, GetExpiry(config), "%s of a gateway", name)
		}
	}
}
