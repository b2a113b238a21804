package cli

import (
	"bytes"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/test/knownbug"
)

func TestExportKeepsEditOfEqualLength(t *testing.T) {
	t.Parallel()
	gateway, directory := startIndex(t), t.TempDir()
	gateway.indexLines(t, formatPageLines(1000, backupTarget)...)
	gateway.requireSuccess(t, "export", "--output-dir", directory)
	editFile(t, filepath.Join(directory, api.FilePages), func(content []byte) []byte {
		const yearPrefix = `"fetched_at":"`
		offset := bytes.LastIndex(content, []byte(yearPrefix)) + len(yearPrefix)
		require.Greater(t, offset, exportHeadBytes)
		copy(content[offset:], "1999")
		return content
	})
	edited := readDirectory(t, directory)[api.FilePages]
	gateway.runCommand(t, "export", "--output-dir", directory)
	hasEdit := slices.Contains(slices.Collect(maps.Values(readDirectory(t, directory))), edited)
	knownbug.ExpectFailure(t, "export-deletes-edit-of-equal-length", func(t require.TestingT) { require.True(t, hasEdit) })
}
