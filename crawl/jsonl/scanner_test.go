package jsonl

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/crawl"
)

// TestParserAgreesWithStandardLibraryOnEditedLines compares each edited line with
// its re-encoding by encoding/json, which has other whitespace, escapes and order.
func TestParserAgreesWithStandardLibraryOnEditedLines(t *testing.T) {
	const line = `{"url":"https://example.com/a","fetched_at":"2020-01-01T00:00:00Z","x":[{},1],"truncated":false,` +
		`"links":["c",{"url":"/x","anchor":"a\u00e9<\n","rel":["ugc","x"],"y":null},{"rel":[],"url":"https://example.org/"},` +
		`{"url":"/p","anchor":"é","rel":[]}, {"url": "/q", "rel": ["ugc"]},{"url":"/r","anchor":""},` +
		`"https://example.org/bare",{"url":"https://example.org/a.b/0123456789abcdef","anchor":"b","rel":["nofollow", "ugc"]}]}`
	insertions := rapid.SampledFrom([]string{"", "", " ", "\t", "\r\n", ",", ":", `"`, `\`, "{", "}", "[", "]", "\x00", "\f", "n", "null", "é"})
	var parser Parser
	rapid.Check(t, func(t *rapid.T) {
		for range 50 {
			edited := line
			for range rapid.IntRange(1, 2).Draw(t, "editCount") {
				start := rapid.IntRange(0, 1<<20).Draw(t, "start") % len(edited)
				edited = edited[:start] + insertions.Draw(t, "insertion") + edited[start+rapid.IntRange(0, 1).Draw(t, "removedCount"):]
			}
			actual, _, err := parser.ParseLine([]byte(edited), now)
			var value any
			if json.Unmarshal([]byte(edited), &value) != nil {
				require.Error(t, err, edited)
				continue
			}
			if strings.ToValidUTF8(edited, "") != edited {
				continue
			}
			require.NotEqual(t, crawl.ReasonInvalidJSON, crawl.GetReason(err), edited)
			encoded, _ := json.MarshalIndent(value, "", " ")
			expected, _, expectedErr := ParseLine(encoded, now)
			require.Equal(t, expectedErr == nil, err == nil, edited)
			require.Equal(t, expected, actual.Clone(), edited)
		}
	})
}

func TestParseLineDoesNotAliasLine(t *testing.T) {
	line := []byte(linePrefix + `"content_hash":"hash","links":[{"url":"https://example.org/","anchor":"text"}]}`)
	change, _, err := ParseLine(line, now)
	require.NoError(t, err)
	expected := AppendLine(nil, &change)
	clear(line)
	require.Equal(t, string(expected), string(AppendLine(nil, &change)))
}
