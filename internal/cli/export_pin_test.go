package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExportRenewsPinWithEachFileAndFilter(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, sampleLines...)
	for _, flags := range [][]string{
		{"--format", "parquet"}, {"--files", "clusters"}, {"--files", "domain_links"},
		{"--files", "pages", "--url-prefix", "https://example.com/a"},
		{"--files", "inlinks", "--domain", "example.com"}, {"--files", "domains", "--domain", "example.com"},
	} {
		result := gateway.requireSuccess(t, append([]string{"export", "--output-dir", t.TempDir()}, flags...)...)
		require.NotContains(t, result.stderr, "change feed", flags)
	}
}
