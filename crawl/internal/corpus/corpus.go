// Package corpus locates the external test corpus for the tests under crawl.
package corpus

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// ReadFile returns the file at relativePath under the directory that the
// environment variable CUTWATER_CORPUS_DIR names. It skips the test if the
// variable is not set.
func ReadFile(tb testing.TB, relativePath string) []byte {
	tb.Helper()
	corpusDirectory := os.Getenv("CUTWATER_CORPUS_DIR")
	if corpusDirectory == "" {
		tb.Skip("CUTWATER_CORPUS_DIR is not set")
	}
	data, err := os.ReadFile(filepath.Join(corpusDirectory, relativePath)) //nolint:gosec // The path is the developer's.
	require.NoError(tb, err)
	return data
}
