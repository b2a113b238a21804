package input

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"io"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/internal/corpus"
	"github.com/cutwater/cutwater/crawl/warc"
)

func TestCorpusMatchesCensus(t *testing.T) {
	var census map[string]struct {
		Records, HTML200 int
		Types, Status    map[string]int
	}
	require.NoError(t, json.Unmarshal(corpus.ReadFile(t, "census.json"), &census))
	require.NotEmpty(t, census)
	// The census counts damaged records as if they were intact.
	rejections := map[string]struct{ reason, replacedOutcome string }{
		"clipped.warc.gz":      {crawl.ReasonTruncatedInput, "live"},
		"cc-bad-date.warc.gz":  {crawl.ReasonInvalidTime, "deleted"},
		"link-extraction.warc": {crawl.ReasonMissingField, "live"},
	}
	// The census does not tell documents from images, refreshes from pages, or what a
	// revisit stands for. test/linkcheck confirms these changes with another reader.
	corrections := map[string]map[string]int{
		"archivewebpage-11-revisits.warc":   {"revisit": -34, warc.SkipNonHTML: 33, "deleted": 1},
		"heritrix-blackbook.warc.gz":        {warc.SkipNonHTML: -45, "deleted": 45, "live": -2, "redirect": 2},
		"revisit-other-url.warc.gz":         {"revisit": -1, warc.SkipUnresolvedRevisit: 1},
		"webrecorder-false-chunked.warc.gz": {"revisit": -2, warc.SkipNonHTML: -3, "deleted": 5},
		"webrecorder-revisits.warc":         {"revisit": -5, warc.SkipNonHTML: 5},
		"wget114-redirects.warc.gz":         {warc.SkipNonHTML: -2, "deleted": 2},
	}
	for name, entry := range census {
		t.Run(name, func(t *testing.T) {
			data := corpus.ReadFile(t, name)
			records := readAll(t, data)
			require.Len(t, records, entry.Records)
			require.Equal(t, records, readAll(t, compressZstd(t, decompressIfGzip(t, data))))
			if strings.Contains(name, "wat") {
				return // The census does not count envelopes.
			}
			httpCount := 0
			for _, count := range entry.Status {
				httpCount += count
			}
			expected := map[string]int{
				"live":           entry.HTML200,
				"redirect":       entry.Status["301"] + entry.Status["302"] + entry.Status["307"],
				"deleted":        entry.Status["404"],
				warc.SkipNonHTML: entry.Status["200"] - entry.HTML200,
				warc.SkipNonHTTP: entry.Types["response"] - httpCount,
			}
			maps.Copy(expected, entry.Types)
			delete(expected, "response")
			if rejection, found := rejections[name]; found {
				expected[rejection.reason]++
				expected[rejection.replacedOutcome]--
			}
			for outcome, count := range corrections[name] {
				expected[outcome] += count
			}
			maps.DeleteFunc(expected, func(_ string, count int) bool { return count == 0 })
			require.Equal(t, expected, countOutcomes(records))
		})
	}
}

func countOutcomes(records []Record) map[string]int {
	counts := map[string]int{}
	for _, record := range records {
		counts[getOutcome(record)]++
	}
	return counts
}

func decompressIfGzip(t *testing.T, data []byte) []byte {
	t.Helper()
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return data
	}
	plain, _ := io.ReadAll(reader) // A clipped file yields its prefix.
	return plain
}

func TestCorpusWAT(t *testing.T) {
	require.Equal(t, map[string]int{"warcinfo": 1, "request": 1}, countOutcomes(readAll(t, corpus.ReadFile(t, "cc-2024.warc.wat.gz"))))

	records := readAll(t, corpus.ReadFile(t, "cc-2015-wat.warc"))
	require.Equal(t, map[string]int{"warcinfo": 2, "request": 6, "metadata": 5, "live": 4, "non_html": 1}, countOutcomes(records))
	occurrenceCount := 0
	for _, record := range records {
		if record.Change == nil {
			continue
		}
		require.Equal(t, "2015-04-18", record.Change.FetchedAt.Format(time.DateOnly))
		occurrenceCount += len(record.Change.Links) + record.LinkStats.CountDropped() + record.LinkStats.Self + record.LinkStats.Duplicate
		for _, link := range record.Change.Links {
			require.NotContains(t, link.URL, "&amp;")
		}
	}
	require.Equal(t, 458, occurrenceCount)
}

func BenchmarkReadCorpusWARC(b *testing.B) {
	data := corpus.ReadFile(b, "heritrix-blackbook.warc.gz")
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		require.NoError(b, ReadRecords(context.Background(), bytes.NewReader(data), Options{}, func(Record) error { return nil }))
	}
}
