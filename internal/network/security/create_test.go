package security

import (
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func createTestFiles(t *testing.T, gatewayHosts ...string) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "tls")
	_, err := CreateFiles(directory, gatewayHosts)
	require.NoError(t, err)
	return directory
}

func readFile(t *testing.T, elements ...string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(elements...))
	require.NoError(t, err)
	return string(content)
}

func writeFile(t *testing.T, content string, elements ...string) {
	t.Helper()
	require.NoError(t, os.WriteFile(filepath.Join(elements...), []byte(content), privateFileMode))
}

// readTree returns the content of every file in directory, by relative path.
func readTree(t *testing.T, directory string) map[string]string {
	t.Helper()
	contents := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			contents[path] = readFile(t, directory, path)
		}
		return err
	}))
	return contents
}

func getTokenScope(t *testing.T, directory, token string) Scope {
	t.Helper()
	credentials, err := LoadGatewayCredentials(filepath.Join(directory, GatewayDirectoryName))
	require.NoError(t, err)
	scope, _ := credentials.Tokens.FindToken(&http.Request{Header: http.Header{"Authorization": {"Bearer " + strings.TrimSpace(token)}}})
	return scope
}

func TestSecretsArePrivateAndOnlyWithTheirHolder(t *testing.T) {
	directory := createTestFiles(t)
	contents := readTree(t, directory)
	require.Len(t, contents, 15)
	for path, content := range contents {
		if filepath.Base(path) == CAFileName {
			require.NotContains(t, content, "PRIVATE KEY", path)
			continue
		}
		info, err := os.Stat(filepath.Join(directory, path))
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode().Perm(), path)
		secret := content[max(0, strings.Index(content, "-----BEGIN PRIVATE KEY")):]
		for otherPath, otherContent := range contents {
			require.Equal(t, otherPath == path, strings.Contains(otherContent, strings.TrimSpace(secret)), "%s in %s", path, otherPath)
		}
	}
}

func TestExistingFilesAreKept(t *testing.T) {
	directory := createTestFiles(t, "gateway.example", "192.0.2.1")
	before := readTree(t, directory)
	files, err := CreateFiles(directory, []string{"192.0.2.1", "gateway.example"})
	require.NoError(t, err)
	for _, file := range files {
		require.False(t, file.IsCreated, file.Path)
	}
	_, err = CreateFiles(directory, []string{"other.example"})
	require.ErrorContains(t, err, "gateway.pem exists and is not for host other.example")
	require.Equal(t, before, readTree(t, directory))

	require.NoError(t, os.Remove(filepath.Join(directory, authorityFileName)))
	delete(before, authorityFileName)
	for _, outputDirectory := range []string{directory, filepath.Join(directory, NodeDirectoryName)} {
		_, err = CreateFiles(outputDirectory, nil)
		require.ErrorContains(t, err, "the key of its authority")
	}
	require.Equal(t, before, readTree(t, directory))
}

func TestTokenRotation(t *testing.T) {
	directory := createTestFiles(t)
	tokenPath := GetTokenPath(directory, ScopeWrite)
	oldToken := readFile(t, tokenPath)
	oldHashPaths, err := filepath.Glob(filepath.Join(directory, GatewayDirectoryName, tokenDirectoryName, "write-*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(tokenPath))
	_, err = CreateFiles(directory, nil)
	require.NoError(t, err)
	newToken := readFile(t, tokenPath)
	require.Equal(t, ScopeWrite, getTokenScope(t, directory, oldToken))
	require.Equal(t, ScopeWrite, getTokenScope(t, directory, newToken))

	require.NoError(t, os.Remove(oldHashPaths[0]))
	require.Equal(t, ScopePublic, getTokenScope(t, directory, oldToken))
	require.Equal(t, ScopeWrite, getTokenScope(t, directory, newToken))
}

func TestRevokedTokenStaysRevoked(t *testing.T) {
	directory := createTestFiles(t)
	hashPaths, err := filepath.Glob(filepath.Join(directory, GatewayDirectoryName, tokenDirectoryName, "admin-*"))
	require.NoError(t, err)
	require.Equal(t, ScopePublic, getTokenScope(t, directory, readFile(t, hashPaths[0])), "a hash is not a token")
	require.NoError(t, os.Remove(hashPaths[0]))
	_, err = CreateFiles(directory, nil)
	require.NoError(t, err)
	require.Equal(t, ScopePublic, getTokenScope(t, directory, readFile(t, GetTokenPath(directory, ScopeAdmin))))
}

func TestMalformedTokenFilesAreRefusedWithoutQuotingThem(t *testing.T) {
	const secret = "cutwater_SECRET"
	for name, expected := range map[string]string{"read-plain": "SHA-256", "public-a": "does not start with", "root-a": "does not start with"} {
		directory := t.TempDir()
		_, err := loadTokens(directory)
		require.ErrorContains(t, err, "holds no token hash")
		writeFile(t, secret, directory, name)
		_, err = loadTokens(directory)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), secret)
	}
	for _, text := range []string{"", secret + "\n" + secret, "Bearer " + secret} {
		_, err := ParseToken(text, "the source")
		require.ErrorContains(t, err, "the source does not hold a token")
		require.NotContains(t, err.Error(), secret)
	}
}

// A power failure during an earlier release's call leaves the file that it was writing empty, and no later one.
func TestEmptyFilesAreCreatedAgain(t *testing.T) {
	directory := createTestFiles(t)
	hashPaths, err := filepath.Glob(filepath.Join(directory, GatewayDirectoryName, tokenDirectoryName, "admin-*"))
	require.NoError(t, err)
	for _, path := range append(hashPaths, GetTokenPath(directory, ScopeAdmin), filepath.Join(directory, NodeDirectoryName, nodeFileName), filepath.Join(directory, ClientDirectoryName, CAFileName)) {
		writeFile(t, "", path)
	}
	_, err = CreateFiles(directory, nil)
	require.NoError(t, err)
	for path, content := range readTree(t, directory) {
		require.NotEmpty(t, content, path)
	}
	require.Equal(t, ScopeAdmin, getTokenScope(t, directory, readFile(t, GetTokenPath(directory, ScopeAdmin))))
}
