package linkindex

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

const sourceA, sourceB, targetURL = "http://a.com/", "http://b.org/", "http://t.com/"

// newIndexedFixture returns a small correct index without a running worker.
func newIndexedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	stopWorker := f.startWorker()
	const fields = `"content_hash":"h","links":[{"url":"` + targetURL + `","anchor":"T"}]`
	f.indexChanges(parseChange(t, sourceA, 5, fields), parseChange(t, sourceB, 5, fields), parseChange(t, "http://a.com/gone", 5, `"deleted":true`))
	stopWorker()
	return f
}

func buildInlinkKeys(source, target string) (linkKey, countKey client.Key) {
	return schema.BuildLinkKey(source, target), schema.BuildCountKey(target)
}

// corruption changes one cell or counter. Applying it a second time with isUndo
// restores the index.
type corruption func(transaction client.ReadWriter, isUndo bool)

// replaceCell returns a corruption from original to corrupt; nil means absent.
func replaceCell(key client.Key, original, corrupt []byte) corruption {
	return func(transaction client.ReadWriter, isUndo bool) {
		value := corrupt
		if isUndo {
			value = original
		}
		if value == nil {
			transaction.Delete(key)
		} else {
			transaction.Set(key, value)
		}
	}
}

func addToCounter(key client.Key, deltas ...int64) corruption {
	return func(transaction client.ReadWriter, isUndo bool) {
		signed := make([]int64, len(deltas))
		for index, delta := range deltas {
			if signed[index] = delta; isUndo {
				signed[index] = -delta
			}
		}
		transaction.Add(key, signed...)
	}
}

func TestVerifyNamesEachKindOfCorruptedRow(t *testing.T) {
	f := newIndexedFixture(t)
	report := f.verifyIndex()
	require.Empty(t, report.Differences)
	require.Equal(t, RowCounts{Pages: 3, Inlinks: 2, InlinkCounts: 1, Clusters: 1, Domains: 3}, report.RowCounts)

	linkKey, countKey := buildInlinkKeys(sourceA, targetURL)
	extraLinkKey, extraCountKey := buildInlinkKeys(sourceA, "http://x.com/")
	const linkRow, link = targetURL + " from " + sourceA, `anchor="T" rel=[]`
	formatDomain := func(pages, outlinks, inlinks, externalInlinks int) string {
		return fmt.Sprintf("pages=%d outlinks=%d inlinks=%d external_inlinks=%d", pages, outlinks, inlinks, externalInlinks)
	}
	malformedKey := client.Key{Table: schema.InlinkTable, Row: "no separator", Column: schema.ValueColumn}
	alteredMemberKey := schema.BuildMemberKey("h", sourceA)
	for name, testCase := range map[string]struct {
		corrupt  corruption
		expected []Difference
	}{
		"missing link":   {replaceCell(linkKey, []byte("\x00T"), nil), []Difference{{View: ViewInlinks, Row: linkRow, Expected: link, Actual: ""}}},
		"extra link":     {replaceCell(extraLinkKey, nil, []byte("\x00T")), []Difference{{View: ViewInlinks, Row: "http://x.com/ from " + sourceA, Expected: "", Actual: link}}},
		"altered anchor": {replaceCell(linkKey, []byte("\x00T"), []byte("\x00U")), []Difference{{View: ViewInlinks, Row: linkRow, Expected: link, Actual: `anchor="U" rel=[]`}}},
		"altered flags":  {replaceCell(linkKey, []byte("\x00T"), []byte("\x02T")), []Difference{{View: ViewInlinks, Row: linkRow, Expected: link, Actual: `anchor="T" rel=[ugc]`}}},
		"malformed link": {replaceCell(malformedKey, nil, []byte("\x00")), []Difference{
			{View: ViewInlinks, Row: `"no separator"`, Expected: "", Actual: (&MalformedRowError{Key: malformedKey}).Error()},
		}},

		"missing count": {addToCounter(countKey, -2), []Difference{{View: ViewInlinkCounts, Row: targetURL, Expected: "2", Actual: ""}}},
		"extra count":   {addToCounter(extraCountKey, -1), []Difference{{View: ViewInlinkCounts, Row: "http://x.com/", Expected: "", Actual: "-1"}}},
		"altered count": {addToCounter(countKey, 1), []Difference{{View: ViewInlinkCounts, Row: targetURL, Expected: "2", Actual: "3"}}},

		"missing member": {replaceCell(schema.BuildMemberKey("h", sourceA), []byte{}, nil), []Difference{{View: ViewClusterMembers, Row: `"h" member ` + sourceA, Expected: "present", Actual: ""}}},
		"extra member":   {replaceCell(schema.BuildMemberKey("x", sourceA), nil, []byte{}), []Difference{{View: ViewClusterMembers, Row: `"x" member ` + sourceA, Expected: "", Actual: "present"}}},
		"altered member": {replaceCell(alteredMemberKey, []byte{}, []byte("x")), []Difference{
			{View: ViewClusterMembers, Row: `"h" member ` + sourceA, Expected: "present", Actual: ""},
			{View: ViewClusterMembers, Row: fmt.Sprintf("%q", alteredMemberKey.Row), Expected: "", Actual: (&MalformedRowError{Key: alteredMemberKey}).Error()},
		}},

		"missing size": {addToCounter(schema.BuildSizeKey("h"), -2), []Difference{{View: ViewClusterSizes, Row: `"h"`, Expected: "2", Actual: ""}}},
		"extra size":   {addToCounter(schema.BuildSizeKey("x"), 1), []Difference{{View: ViewClusterSizes, Row: `"x"`, Expected: "", Actual: "1"}}},
		"altered size": {addToCounter(schema.BuildSizeKey("h"), -1), []Difference{{View: ViewClusterSizes, Row: `"h"`, Expected: "2", Actual: "1"}}},

		"missing domain": {addToCounter(schema.BuildDomainKey("a.com"), -1, -1), []Difference{{View: ViewDomains, Row: "a.com", Expected: formatDomain(1, 1, 0, 0), Actual: ""}}},
		"extra domain":   {addToCounter(schema.BuildDomainKey("x.com"), 1), []Difference{{View: ViewDomains, Row: "x.com", Expected: "", Actual: formatDomain(1, 0, 0, 0)}}},
		"altered domain with the same total": {addToCounter(schema.BuildDomainKey("t.com"), 0, 0, 1, -1), []Difference{
			{View: ViewDomains, Row: "t.com", Expected: formatDomain(0, 0, 2, 2), Actual: formatDomain(0, 0, 3, 1)},
		}},
	} {
		f.writeCells(func(transaction client.ReadWriter) { testCase.corrupt(transaction, false) })
		report := f.verifyIndex()
		require.ElementsMatch(t, testCase.expected, report.Differences, name)
		require.False(t, report.IsTruncated, name)
		f.writeCells(func(transaction client.ReadWriter) { testCase.corrupt(transaction, true) })
	}
	require.Empty(t, f.verifyIndex().Differences)
}

func TestVerifyNamesCorruptedPages(t *testing.T) {
	f := newIndexedFixture(t)
	// A tombstone has no effect on a view, so only the page check can notice.
	const url = "http://a.com/gone"
	encodeTombstone := func(fetchSecond int64) []byte {
		return schema.EncodePage(parseChange(t, url, fetchSecond, `"deleted":true`))
	}
	for name, testCase := range map[string]struct {
		url     string
		corrupt []byte
	}{
		"missing":   {url, nil},
		"older":     {url, encodeTombstone(4)},
		"newer":     {url, encodeTombstone(6)},
		"malformed": {url, []byte("x")},
		"extra":     {"http://a.com/extra", encodeTombstone(5)},
	} {
		key := buildPageKey(testCase.url, schema.IndexedColumn)
		original, err := f.takeSnapshot().Get(t.Context(), key)
		require.NoError(t, err)
		corrupt := replaceCell(key, original.Value, testCase.corrupt)
		f.writeCells(func(transaction client.ReadWriter) { corrupt(transaction, false) })
		differences := f.verifyIndex().Differences
		require.NotEmpty(t, differences, name)
		for _, difference := range differences {
			require.Equal(t, []string{ViewPages, testCase.url}, []string{difference.View, difference.Row}, name)
		}
		f.writeCells(func(transaction client.ReadWriter) { corrupt(transaction, true) })
	}
	require.Empty(t, f.verifyIndex().Differences)
}

func TestVerifyFailsOnlyForUnindexedSourceAtOrBelowWatermark(t *testing.T) {
	f := newIndexedFixture(t)
	first := f.writeChanges(parseChange(t, sourceA, 6, `"links":[]`)).Timestamp
	report := f.verifyIndex()
	require.Empty(t, report.Differences)
	require.EqualValues(t, 1, report.PendingPages)

	// A watermark that ran ahead is detected, also behind a later source version.
	for _, fetchSecond := range []int64{6, 7} {
		f.writeChanges(parseChange(t, sourceA, fetchSecond, `"links":[]`))
		verification := f.beginVerification()
		verification.State.Report.Processed = first
		report, err := verification.RunUntil(t.Context(), time.Time{})
		require.NoError(t, err)
		require.Len(t, report.Differences, 1)
		require.Equal(t, sourceA, report.Differences[0].Row)
		require.Contains(t, report.Differences[0].Expected, "00:00:06Z")
		require.Contains(t, report.Differences[0].Actual, "00:00:05Z")
	}
}

func TestVerifyTruncatesLongListsOfDifferences(t *testing.T) {
	f := newIndexedFixture(t)
	f.writeCells(func(transaction client.ReadWriter) {
		for index := range 3 * MaxDifferences {
			transaction.Add(schema.BuildDomainKey(fmt.Sprintf("d%d.com", index)), 1)
		}
	})
	report := f.verifyIndex()
	require.Len(t, report.Differences, MaxDifferences)
	require.True(t, report.IsTruncated)
}

func TestVerifyRefinesBucketsThatAreTooLargeToCollect(t *testing.T) {
	f := newIndexedFixture(t)
	f.writeCells(func(transaction client.ReadWriter) { transaction.Add(schema.BuildSizeKey("h"), 1) })
	verification := f.beginVerification()
	// So many rows need two refinements.
	verification.State.LinkCount = 1 << 50
	report, err := verification.RunUntil(t.Context(), time.Time{})
	require.NoError(t, err)
	require.Equal(t, 4, verification.GetProgress().Pass)
	require.Equal(t, []Difference{{View: ViewClusterSizes, Row: `"h"`, Expected: "2", Actual: "3"}}, report.Differences)
	require.False(t, report.IsTruncated)
}

func TestScanClustersFailsOnClusterWithoutMembers(t *testing.T) {
	f := newIndexedFixture(t)
	f.writeCells(func(transaction client.ReadWriter) { transaction.Add(schema.BuildSizeKey("a"), 1) })
	_, err := schema.CollectRows(ScanClusters(t.Context(), f.takeSnapshot()))
	require.ErrorContains(t, err, `cluster "a" has size 1 but no member row`)
}

func TestWritePagesKeepsSourceVersionOfUnknownFormat(t *testing.T) {
	f := newFixture(t)
	change := parseChange(t, pageURL, 1, `"deleted":true`)
	f.writeCells(func(transaction client.ReadWriter) {
		transaction.Set(buildPageKey(pageURL, schema.SourceColumn), append([]byte{schema.PageFormat + 1}, schema.EncodePage(change)[1:]...))
	})
	_, err := f.index.WritePages(t.Context(), encodeVersions(t, change))
	require.ErrorIs(t, err, schema.ErrInvalidPageEncoding)
	require.ErrorContains(t, err, pageURL)
}
