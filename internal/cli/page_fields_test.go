package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

const preciseLine = `{"url":"https://precise.example/","fetched_at":"2020-01-01T00:00:00.000000123Z","links":[]}`

func (g testGateway) exportPageText(t *testing.T) string {
	g.requireSuccess(t, "wait")
	return strings.Join(g.exportSortedLines(t)[api.FilePages], "")
}

func TestExportHasDigestsRevocationsAndRemainders(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	// Each kind of write that has a new field runs once on host.
	writePages := func(host string) {
		formatLine := func(path string, day int, fields string) string {
			return formatDatedLine("https://"+host+"/"+path, day, fields)
		}
		gateway.indexLines(t, formatLine("blocked", 1, goodFields), formatLine("reverted", 1, goodFields),
			formatLine("seen", 1, `"links":["/blocked"]`),
			formatLine("tombstone", 1, `"deleted":true,"deletion_reason":"blocked","erased_digest":"abcdefghijklmnop"`),
			formatLine("exported", 1, `"links":[],"last_seen_at":"2020-01-02T00:00:00Z",`+
				`"not_modified_revoked_before":"2020-01-09T00:00:00Z"`),
			strings.Replace(preciseLine, "precise.example", host, 1))
		target := gateway.getSnapshot(t)
		gateway.indexLines(t, formatLine("reverted", 2, badFields), formatLine("seen", 5, notModifiedFields))
		gateway.requireSuccess(t, "block", "https://"+host+"/blocked")
		gateway.requireSuccess(t, "block", "https://"+host+"/reverted")
		gateway.requireSuccess(t, "revert", "--to", target)
	}
	readParquetFile := func() string {
		directory := t.TempDir()
		gateway.requireSuccess(t, "export", "--output-dir", directory, "--files", "pages", "--format", "parquet")
		content, err := os.ReadFile(filepath.Join(directory, "pages.parquet"))
		require.NoError(t, err)
		return string(content)
	}
	writePages("a.example")
	pages := gateway.exportPageText(t)
	require.Equal(t, 4, strings.Count(pages, "erased_digest"), pages)
	require.Equal(t, 2, strings.Count(pages, "not_modified_revoked_before"), pages)
	require.Contains(t, readParquetFile(), "fetched_at_remainder_ns")
	gateway.requireSuccess(t, "verify")
}

func TestNonHTMLWinsTieOfDeletionReasons(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	lines := []string{formatDatedLine(revertedURL, 1, `"deleted":true`),
		formatDatedLine(revertedURL, 1, `"deleted":true,"deletion_reason":"non_html"`)}
	gateway.indexLines(t, lines[0])
	gateway.indexLines(t, lines...)
	require.EqualValues(t, "non_html", gateway.getPage(t, revertedURL).DeletionReason)
}
