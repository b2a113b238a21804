package reference_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/reference"
)

const changes = `{"url":"https://a.example.co.uk/long","fetched_at":"2020-01-01T00:00:00Z","content_hash":"old","links":["https://gone.example/"]}
{"url":"https://a.example.co.uk/long","fetched_at":"2020-01-01T00:00:01Z","content_hash":"h","links":[{"url":"https://one.github.io/","anchor":"first","rel":["nofollow"]},{"url":"https://one.github.io/","anchor":"second","rel":["ugc"]},"https://a.example.co.uk/long",{"url":"https://example.co.uk/","rel":["nofollow"]}]}
{"url":"https://one.github.io/","fetched_at":"2020-01-01T00:00:00Z","content_hash":"h","links":["http://192.0.2.7:8080/","https://example.co.uk/"]}
{"url":"https://one.github.io/","fetched_at":"2020-01-01T00:00:00Z","redirect_to":"https://github.io/"}
{"url":"https://github.io/","fetched_at":"2020-01-01T00:00:00Z","links":[]}
{"url":"https://moved.example/","fetched_at":"2020-01-01T00:00:00Z","deleted":true}
{"url":"https://moved.example/","fetched_at":"2020-01-01T01:00:00+01:00","redirect_to":"https://github.io/"}
{"url":"https://deleted.example/","fetched_at":"2020-01-01T00:00:00Z","content_hash":"h","links":["https://example.co.uk/"]}
{"url":"https://deleted.example/","fetched_at":"2020-01-01T00:00:00.5Z","deleted":true}
`

var correctExport = map[string]string{
	"pages.jsonl": `{"url":"https://a.example.co.uk/long","fetched_at":"2020-01-01T00:00:01Z","content_hash":"h","links":[{"url":"https://example.co.uk/","anchor":"","rel":["nofollow"]},{"url":"https://one.github.io/","anchor":"first","rel":["ugc"]}]}
{"url":"https://one.github.io/","fetched_at":"2020-01-01T00:00:00Z","content_hash":"h","links":[{"url":"https://example.co.uk/"},{"url":"http://192.0.2.7:8080/"}]}
{"url":"https://github.io/","fetched_at":"2020-01-01T00:00:00Z","links":[]}
{"url":"https://moved.example/","fetched_at":"2020-01-01T00:00:00Z","redirect_to":"https://github.io/"}
{"url":"https://deleted.example/","fetched_at":"2020-01-01T00:00:00.500Z","deleted":true}
`,
	"inlinks.jsonl": `{"target":"https://example.co.uk/","source":"https://a.example.co.uk/long","anchor":"","rel":["nofollow"]}
{"target":"https://example.co.uk/","source":"https://one.github.io/","anchor":"","rel":[]}
{"target":"https://one.github.io/","source":"https://a.example.co.uk/long","anchor":"first","rel":["ugc"]}
{"target":"http://192.0.2.7:8080/","source":"https://one.github.io/","anchor":"","rel":[]}
`,
	"inlink_counts.jsonl": `{"target":"https://example.co.uk/","count":2}
{"target":"https://one.github.io/","count":1,"unknown_field":true}
{"target":"http://192.0.2.7:8080/","count":1}
`,
	"clusters.jsonl": `{"content_hash":"h","size":2,"canonical_url":"https://one.github.io/"}
`,
	"domains.jsonl": `{"domain":"example.co.uk","pages":1,"outlinks":2,"inlinks":2,"external_inlinks":1}
{"domain":"one.github.io","pages":1,"outlinks":2,"inlinks":1,"external_inlinks":1}
{"domain":"github.io","pages":1,"outlinks":0,"inlinks":0,"external_inlinks":0}
{"domain":"192.0.2.7","pages":0,"outlinks":0,"inlinks":1,"external_inlinks":1}
`,
}

// compareEditedExport compares input with correctExport, in which the first old in
// the file fileName is replaced with replacement.
func compareEditedExport(t *testing.T, input, fileName, old, replacement string) string {
	t.Helper()
	exportDirectory := t.TempDir()
	for name, text := range correctExport {
		if name == fileName {
			require.Contains(t, text, old)
			text = strings.Replace(text, old, replacement, 1)
		}
		require.NoError(t, os.WriteFile(filepath.Join(exportDirectory, name), []byte(text), 0o644))
	}
	var index reference.Index
	require.NoError(t, index.AddChanges(strings.NewReader(input)))
	comparison, err := index.CompareExport(exportDirectory)
	require.NoError(t, err)
	return comparison.FormatDifferences()
}

func TestCorrectExportMatchesInAnyOrder(t *testing.T) {
	reversed := slices.Collect(strings.Lines(changes))
	slices.Reverse(reversed)
	require.Empty(t, compareEditedExport(t, changes, "", "", ""))
	require.Empty(t, compareEditedExport(t, strings.Join(reversed, "")+changes, "", "", ""))
}

func TestComparisonNamesDifferingRow(t *testing.T) {
	const countLine = `{"target":"https://example.co.uk/","count":2}` + "\n"
	for _, test := range []struct{ name, fileName, old, replacement, expectedKey string }{
		{"wrong count", "inlink_counts.jsonl", `"count":2`, `"count":3`, "https://example.co.uk/"},
		{"missing row", "inlink_counts.jsonl", countLine, "", "https://example.co.uk/"},
		{"repeated row", "inlink_counts.jsonl", countLine, countLine + countLine, "https://example.co.uk/"},
		{"zero row", "inlink_counts.jsonl", countLine, countLine + `{"target":"https://gone.example/","count":0}` + "\n", "https://gone.example/"},
		{"wrong anchor", "inlinks.jsonl", "first", "second", "https://one.github.io/ <- https://a.example.co.uk/long"},
		{"wrong rel", "inlinks.jsonl", `["ugc"]`, `["nofollow","ugc"]`, "https://one.github.io/ <- https://a.example.co.uk/long"},
		{"wrong canonical URL", "clusters.jsonl", "one.github.io/", "a.example.co.uk/long", "h"},
		{"wrong domain total", "domains.jsonl", `"external_inlinks":1`, `"external_inlinks":2`, "example.co.uk"},
		{"wrong fetch time", "pages.jsonl", "00.500Z", "00.501Z", "https://deleted.example/"},
		{"wrong page link", "pages.jsonl", "first", "second", "https://a.example.co.uk/long"},
	} {
		t.Run(test.name, func(t *testing.T) {
			differences := compareEditedExport(t, changes, test.fileName, test.old, test.replacement)
			require.Contains(t, differences, test.fileName+": 1 rows differ")
			require.Contains(t, differences, "\n  "+test.expectedKey+"\n")
		})
	}
}

func TestUnsupportedInputIsAnError(t *testing.T) {
	const prefix = `{"url":"https://a.example/","fetched_at":"2020-01-01T00:00:00Z",`
	for input, expected := range map[string]string{
		"\n" + prefix + `"html":"<p>"}`:                                            "line 2: expected fetched_at and exactly one",
		prefix + `"links":["/relative"]}`:                                          "is not absolute",
		prefix + `"links":[]}` + "\n" + prefix + `"links":["https://b.example/"]}`: "tie",
	} {
		require.ErrorContains(t, new(reference.Index).AddChanges(strings.NewReader(input)), expected)
	}
}

func TestMissingFileIsAnError(t *testing.T) {
	_, err := new(reference.Index).CompareExport(t.TempDir())
	require.ErrorIs(t, err, os.ErrNotExist)
}
