package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/test/reference"
)

func TestDeclarationsReachQueriesAndExports(t *testing.T) {
	t.Parallel()
	const printURL, articleURL = "https://a.com/p", "https://a.com/article"
	const fields = `"links":[],"content_hash":"h","declared_canonical_url":"` + articleURL + `"`
	lines := []string{formatChangeLine(printURL, 2020, fields+`,"noindex":true,"metadata":"é\n\u001b"`), formatChangeLine(articleURL, 2020, fields)}
	gateway := startIndex(t)
	gateway.indexLines(t, lines...)

	require.Equal(t, api.Cluster{ContentHash: "h", Size: 2, CanonicalURL: printURL, PreferredURL: articleURL, Members: []string{printURL, articleURL}},
		decodeResult[api.DuplicatesResponse](t, gateway.requireSuccess(t, "duplicates", printURL, "--json")).Cluster)
	require.Regexp(t, `declared_canonical_url +`+articleURL+`\nnoindex +true\nmetadata +é\\n\\x1b\n`, gateway.requireSuccess(t, "page", printURL).stdout)

	var expected reference.Index
	require.NoError(t, expected.AddChanges(strings.NewReader(strings.Join(lines, "\n"))))
	outputDirectory := t.TempDir()
	gateway.requireSuccess(t, "export", "--output-dir", outputDirectory)
	comparison, err := expected.CompareSettledExport(outputDirectory)
	require.NoError(t, err)
	require.Empty(t, comparison.FormatDifferences())
}
