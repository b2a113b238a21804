package jsonl

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
)

func parseFile(t *testing.T, path string) (changes []crawl.Change) {
	t.Helper()
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	for lines := NewLineReader(file); ; {
		line, err := lines.ReadLine()
		if errors.Is(err, io.EOF) {
			return changes
		}
		require.NoError(t, err)
		change, _, err := ParseLine(line, now)
		require.NoError(t, err, "line %d", lines.GetLineNumber())
		changes = append(changes, change)
	}
}

// Each directory of testdata has a clean.jsonl, and what tools wrote with their default
// options after reading it: DuckDB 2.0.1, pandas 3.1.2, Polars 2.2.0, Spark 4.3.0 and jq.
// For a file named parquet-*, the tool read the Parquet export of the same pages.
func TestFilesRewrittenByToolsGiveSameChanges(t *testing.T) {
	paths, err := filepath.Glob("testdata/*/*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(path, func(t *testing.T) {
			require.Equal(t, parseFile(t, filepath.Join(filepath.Dir(path), "clean.jsonl")), parseFile(t, path))
		})
	}
}

func TestAlternativeFieldsGiveSameChange(t *testing.T) {
	for fields, cleanFields := range map[string]string{
		`"links":[{"url":"/a","text":"A","fragment":"","nofollow":true}]`:            `"links":[{"url":"/a","anchor":"A","rel":["nofollow"]}]`,
		`"links":[{"url":"/a","nofollow":true,"rel":"ugc","anchor":"A","text":"B"}]`: `"links":[{"url":"/a","anchor":"A","rel":"nofollow ugc"}]`,
		`"links":[{"url":"/a","nofollow":false},"{{url}}"]`:                          `"links":["/a","%7B%7Burl%7D%7D"]`,
		`"links": NaN, "score": NaN, "deleted": 1`:                                   `"deleted":true`,
		`"links":[],"deleted":0.0,"truncated":0`:                                     `"links":[]`,
		`"links":[],"html":"<a href=/a></a>"`:                                        `"links":["/a"]`,
	} {
		expected, _, err := ParseLine([]byte(linePrefix+cleanFields+"}"), now)
		require.NoError(t, err)
		change, _, err := ParseLine([]byte(linePrefix+fields+"}"), now)
		require.NoError(t, err, fields)
		require.Equal(t, expected, change, fields)
	}
}

func TestFetchTimeForms(t *testing.T) {
	for value, expected := range map[string]string{
		`"2016-12-31T23:59:60Z"`:        "2016-12-31T23:59:59.999999999Z",
		`"2017-01-01 05:29:60.5+05:30"`: "2016-12-31T23:59:59.999999999Z",
		`"2026-03-04 10:00:00 UTC"`:     "2026-03-04T10:00:00Z",
		`"2026-03-04 05:00:00 -0500"`:   "2026-03-04T10:00:00Z",
		`"2026-03-04 11:00:00.25+01"`:   "2026-03-04T10:00:00.25Z",
		`1772618400`:                    "2026-03-04T10:00:00Z",
		`1772618400.123456`:             "2026-03-04T10:00:00.123456Z",
		`1.772618400123E12`:             "2026-03-04T10:00:00.123Z",
		`1772618400123456`:              "2026-03-04T10:00:00.123456Z",
		`1772618400123456789`:           "2026-03-04T10:00:00.123456789Z",
	} {
		change, _, err := ParseLine([]byte(`{"url":"https://example.com/","links":[],"fetched_at":`+value+"}"), now)
		require.NoError(t, err, value)
		require.Equal(t, expected, change.FetchedAt.Format(time.RFC3339Nano), value)
	}
}

func TestObjectThatIsCutInItsIndentationCostsNoOtherLine(t *testing.T) {
	for text, expected := range map[string][]string{
		"{\n  \"a\": 1,\n  \n{\"b\":1}\n":    {`{"a": 1,`, `{"b":1}`},
		"{\n \r\n\n{\n  \"b\":1\n}\n":        {"{", `{"b":1}`},
		"{\n  \"a\": 1,\n  \n  \"b\":1\n}\n": {`{"a": 1,"b":1}`},
	} {
		lines := NewLineReader(strings.NewReader(text))
		var actual []string
		for line, err := lines.ReadLine(); err == nil; line, err = lines.ReadLine() {
			actual = append(actual, strings.ReplaceAll(string(line), "\t", ""))
		}
		require.Equal(t, expected, actual)
	}
}

func TestIndentedObjectIsOneLineWithItsFirstNumber(t *testing.T) {
	lines := NewLineReader(strings.NewReader("{\r\n  \"a\": {\r\n  }\r\n}\r\n {}\n{\n  \"cut\":\n{\"b\":1}\n{"))
	textByLineNumber := map[int64]string{}
	line, err := lines.ReadLine()
	for ; err == nil; line, err = lines.ReadLine() {
		textByLineNumber[lines.GetLineNumber()] = strings.ReplaceAll(string(line), "\t", "")
	}
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, map[int64]string{1: `{"a": {}}`, 5: "{}", 6: `{"cut":`, 8: `{"b":1}`, 9: "{"}, textByLineNumber)
}
