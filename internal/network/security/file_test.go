package security

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

func TestFilesMayHaveByteOrderMarkAndCRLF(t *testing.T) {
	for _, fileEncoding := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		directory := createTestFiles(t)
		expectedToken := strings.TrimSpace(readFile(t, GetTokenPath(directory, ScopeWrite)))
		for path, content := range readTree(t, directory) {
			encoded, err := fileEncoding.NewEncoder().String(strings.ReplaceAll(content, "\n", "\r\n"))
			require.NoError(t, err)
			writeFile(t, encoded, directory, path)
		}
		token, err := ReadTokenFile(GetTokenPath(directory, ScopeWrite))
		require.NoError(t, err)
		require.Equal(t, expectedToken, token)
		require.Equal(t, ScopeWrite, getTokenScope(t, directory, token))
		_, err = LoadNodeTLS(filepath.Join(directory, NodeDirectoryName))
		require.NoError(t, err)
	}
}
