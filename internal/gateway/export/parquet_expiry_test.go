package export

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/jsonl"
)

// parseParquetRow ingests the columns of the row of page, which has no links, as a tool writes them to JSON.
func parseParquetRow(t *testing.T, page *crawl.Change) crawl.Change {
	record, _ := newPageRecord(page)
	columns := map[string]any{}
	for _, field := range reflect.VisibleFields(reflect.TypeOf(record)) {
		value := reflect.ValueOf(record).FieldByIndex(field.Index)
		name, _, _ := strings.Cut(field.Tag.Get("parquet"), ",")
		if name != "" && !value.IsZero() {
			columns[name] = value.Interface()
		}
	}
	line, err := json.Marshal(columns)
	require.NoError(t, err)
	parsed, _, err := jsonl.ParseLine(line, time.Now())
	require.NoError(t, err, "%s", line)
	return parsed
}

func TestParquetRowKeepsExactRankOfPage(t *testing.T) {
	fetchTime := time.Date(2020, 1, 1, 0, 0, 0, 1, time.UTC)
	for name, page := range map[string]crawl.Change{
		"gone, or expired by v0.2.0": {Kind: crawl.KindDeleted},
		"blocked":                    {Kind: crawl.KindDeleted, DeletionReason: crawl.DeletionBlocked, ErasedDigest: crawl.VersionDigestAlphabet},
		"not HTML":                   {Kind: crawl.KindDeleted, DeletionReason: crawl.DeletionNonHTML},
		"revised":                    {Kind: crawl.KindDeleted, Revision: 1},
		"reverted":                   {Kind: crawl.KindLive, Revocation: crawl.Revocation{FetchedAt: fetchTime.Add(time.Hour), Revision: 2, Generation: 1}},
		"seen again":                 {Kind: crawl.KindLive, LastSeenAt: fetchTime.Add(998), NotModifiedRevokedBefore: fetchTime.Add(time.Hour - 1)},
	} {
		t.Run(name, func(t *testing.T) {
			page.URL, page.FetchedAt = "https://example.com/", fetchTime
			require.Equal(t, page, parseParquetRow(t, &page))
			// A tool may drop the remainder. The column alone must not follow a page of the same fetch.
			record, _ := newPageRecord(&page)
			require.Equal(t, fetchTime.UnixMicro(), record.FetchedAt)
		})
	}
}
