package cli

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

// editLastValue overwrites the start of the last value of a string field, and returns the new content of the file.
func editLastValue(t *testing.T, directory, fileName, fieldName, text string) string {
	editFile(t, filepath.Join(directory, fileName), func(content []byte) []byte {
		fieldPrefix := []byte(`"` + fieldName + `":"`)
		offset := bytes.LastIndex(content, fieldPrefix) + len(fieldPrefix)
		require.Greater(t, offset, 64<<10, "the edit is past what the first check reads")
		copy(content[offset:], text)
		return content
	})
	return readDirectory(t, directory)[fileName]
}

func TestExportKeepsEditOfEqualLength(t *testing.T) {
	t.Parallel()
	gateway, directory := startIndex(t), t.TempDir()
	gateway.indexLines(t, formatPageLines(1000, backupTarget)...)
	gateway.requireSuccess(t, "export", "--output-dir", directory)

	// The copy of the second edit must not replace that of the first.
	var editedViews []string
	for _, text := range []string{"HTTP", "Http"} {
		editedViews = append(editedViews, editLastValue(t, directory, api.FileInlinks, "source", text))
		gateway.requireSuccess(t, "export", "--output-dir", directory)
	}
	contents := slices.Collect(maps.Values(readDirectory(t, directory)))
	for index, edited := range editedViews {
		require.True(t, slices.Contains(contents, edited), "no file has edit %d", index)
	}

	edited := editLastValue(t, directory, api.FilePages, "fetched_at", "1999")
	require.Contains(t, gateway.runCommand(t, "export", "--output-dir", directory).requireExitCode(t, exitFailure).stderr, "would delete pages.jsonl")
	actual, err := os.ReadFile(filepath.Join(directory, api.FilePages))
	require.NoError(t, err)
	require.Equal(t, edited, string(actual))
}
