package feedcopy

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/test/tokentest"
)

const validBatch = `{"type":"begin","since":"1","until":"2"}
{"type":"count","target":"a","delta":-1}
{"type":"link_removed","target":"a","source":"s"}
{"type":"count","target":"b","count":1,"delta":1}
{"type":"link_added","target":"b","source":"s","anchor":"new"}
{"type":"cluster","content_hash":"h","size":0}
{"type":"domain","domain":"d","delta":{"pages":0,"inlinks":2}}
{"type":"page","url":"s","deleted":true}
{"type":"checkpoint","checkpoint":"2","events":7}
`

// checkBatch returns the first error of batch, or else the differences after it.
func checkBatch(t *testing.T, batch string) string {
	actual, err := New(tokentest.NewToken(1, 1), map[string][]byte{
		api.FileInlinks: []byte(`{"target":"a","source":"s"}`), api.FileInlinkCounts: []byte(`{"target":"a","count":1}`),
		api.FileClusters: []byte(`{"content_hash":"h","size":1}`), api.FileDomains: []byte(`{"domain":"d","pages":1,"inlinks":1}`),
	})
	require.NoError(t, err)
	expected, err := New(tokentest.NewToken(1, 2), map[string][]byte{
		api.FileInlinks: []byte(`{"target":"b","source":"s","anchor":"new"}`), api.FileInlinkCounts: []byte(`{"target":"b","count":1}`),
		api.FileDomains: []byte(`{"domain":"d","pages":1,"inlinks":3}`), api.FilePages: []byte(`{"url":"s","deleted":true}`),
	})
	require.NoError(t, err)
	for line := range strings.Lines(batch) {
		if err := actual.ApplyLine([]byte(tokentest.ExpandFeedPositions(line))); err != nil {
			return err.Error()
		}
	}
	return actual.FormatDifferences(expected)
}

func TestCopyReportsEachDefectOfBatch(t *testing.T) {
	require.Empty(t, checkBatch(t, validBatch))
	for _, test := range []struct{ old, replacement, expected string }{
		{`"since":"1"`, `"since":"2"`, "expected since 1"},
		{`"checkpoint":"2"`, `"checkpoint":"3"`, "expected checkpoint 2"},
		{`"events":7`, `"events":8`, "after 7 events"},
		{`"begin"`, `"page"`, "start of each batch"},
		{`"target":"b","count"`, `"target":"a","count"`, "second event"},
		{"link_added", "link_changed", "previous row"},
		{"link_removed", "link_added", "previous row"},
		{`"target":"a","source":"s"`, `"target":"a","source":"s","old_anchor":"other"`, "old values"},
		{`"cluster","content_hash":"h","size":0`, `"features","target":"a","referring_domains":1`, `link_features.jsonl "a"`},
		{`"count":1`, `"count":2`, "expected the total 1"},
		{`"cluster"`, `"group"`, "unknown type"},
		{`"anchor":"new"`, `"anchor":"old"`, `inlinks.jsonl "b" "s"`},
		{`"delta":-1`, `"delta":1`, `inlink_counts.jsonl "a"`},
		{`"inlinks":2`, `"inlinks":1`, `domains.jsonl "d"`},
		{`"size":0`, `"size":1`, `clusters.jsonl "h"`},
		{`"url":"s"`, `"url":"t"`, `pages.jsonl "s"`},
		{`{"type":"checkpoint","checkpoint":"2","events":7}` + "\n", "", `inlinks.jsonl "a" "s"`},
	} {
		require.Contains(t, checkBatch(t, strings.Replace(validBatch, test.old, test.replacement, 1)), test.expected)
	}
}

func TestCopyOmitsOnlyDomainThatHasNothingButReferrers(t *testing.T) {
	for fields, isOmitted := range map[string]bool{
		`"outlinks":0,"external_inlinks":0,"referring_domains":1`: true,
		`"outlinks":0,"external_inlinks":0,"referring_domains":0`: false,
		`"outlinks":1,"external_inlinks":0,"referring_domains":1`: false,
		`"outlinks":0,"external_inlinks":1,"referring_domains":1`: false,
	} {
		exported, err := New(tokentest.NewToken(1, 1), map[string][]byte{api.FileDomains: []byte(`{"domain":"d","pages":0,"inlinks":0,` + fields + "}")})
		require.NoError(t, err)
		require.Equal(t, isOmitted, !strings.Contains(exported.FormatDifferences(new(Copy)), api.FileDomains), fields)
	}
}
