package linkindex

import (
	"fmt"
	"math"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/client"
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
	return buildLinkKey(source, target), buildCountKey(target)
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
	malformedKey := client.Key{Table: inlinkTable, Row: "no separator", Column: valueColumn}
	alteredMemberKey := buildMemberKey("h", sourceA)
	for name, testCase := range map[string]struct {
		corrupt  corruption
		expected []Difference
	}{
		"missing link":   {replaceCell(linkKey, []byte("\x00T"), nil), []Difference{{ViewInlinks, linkRow, link, ""}}},
		"extra link":     {replaceCell(extraLinkKey, nil, []byte("\x00T")), []Difference{{ViewInlinks, "http://x.com/ from " + sourceA, "", link}}},
		"altered anchor": {replaceCell(linkKey, []byte("\x00T"), []byte("\x00U")), []Difference{{ViewInlinks, linkRow, link, `anchor="U" rel=[]`}}},
		"altered flags":  {replaceCell(linkKey, []byte("\x00T"), []byte("\x02T")), []Difference{{ViewInlinks, linkRow, link, `anchor="T" rel=[ugc]`}}},
		"malformed link": {replaceCell(malformedKey, nil, []byte("\x00")), []Difference{
			{ViewInlinks, `"no separator"`, "", (&MalformedRowError{Key: malformedKey}).Error()},
		}},

		"missing count": {addToCounter(countKey, -2), []Difference{{ViewInlinkCounts, targetURL, "2", ""}}},
		"extra count":   {addToCounter(extraCountKey, -1), []Difference{{ViewInlinkCounts, "http://x.com/", "", "-1"}}},
		"altered count": {addToCounter(countKey, 1), []Difference{{ViewInlinkCounts, targetURL, "2", "3"}}},

		"missing member": {replaceCell(buildMemberKey("h", sourceA), []byte{}, nil), []Difference{{ViewClusterMembers, `"h" member ` + sourceA, "present", ""}}},
		"extra member":   {replaceCell(buildMemberKey("x", sourceA), nil, []byte{}), []Difference{{ViewClusterMembers, `"x" member ` + sourceA, "", "present"}}},
		"altered member": {replaceCell(alteredMemberKey, []byte{}, []byte("x")), []Difference{
			{ViewClusterMembers, `"h" member ` + sourceA, "present", ""},
			{ViewClusterMembers, fmt.Sprintf("%q", alteredMemberKey.Row), "", (&MalformedRowError{Key: alteredMemberKey}).Error()},
		}},

		"missing size": {addToCounter(buildSizeKey("h"), -2), []Difference{{ViewClusterSizes, `"h"`, "2", ""}}},
		"extra size":   {addToCounter(buildSizeKey("x"), 1), []Difference{{ViewClusterSizes, `"x"`, "", "1"}}},
		"altered size": {addToCounter(buildSizeKey("h"), -1), []Difference{{ViewClusterSizes, `"h"`, "2", "1"}}},

		"missing domain": {addToCounter(buildDomainKey("a.com"), -1, -1), []Difference{{ViewDomains, "a.com", formatDomain(1, 1, 0, 0), ""}}},
		"extra domain":   {addToCounter(buildDomainKey("x.com"), 1), []Difference{{ViewDomains, "x.com", "", formatDomain(1, 0, 0, 0)}}},
		"altered domain with the same total": {addToCounter(buildDomainKey("t.com"), 0, 0, 1, -1), []Difference{
			{ViewDomains, "t.com", formatDomain(0, 0, 2, 2), formatDomain(0, 0, 3, 1)},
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
	encodeTombstone := func(fetchSecond int64) []byte { return encodePage(parseChange(t, url, fetchSecond, `"deleted":true`)) }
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
		key := buildPageKey(testCase.url, indexedColumn)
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
		verification.state.Report.Processed = first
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
			transaction.Add(buildDomainKey(fmt.Sprintf("d%d.com", index)), 1)
		}
	})
	report := f.verifyIndex()
	require.Len(t, report.Differences, MaxDifferences)
	require.True(t, report.IsTruncated)
}

func TestVerifyRefinesBucketsThatAreTooLargeToCollect(t *testing.T) {
	f := newIndexedFixture(t)
	f.writeCells(func(transaction client.ReadWriter) { transaction.Add(buildSizeKey("h"), 1) })
	verification := f.beginVerification()
	// So many rows need two refinements.
	verification.state.LinkCount = 1 << 50
	report, err := verification.RunUntil(t.Context(), time.Time{})
	require.NoError(t, err)
	require.Equal(t, 4, verification.GetProgress().Pass)
	require.Equal(t, []Difference{{ViewClusterSizes, `"h"`, "2", "3"}}, report.Differences)
	require.False(t, report.IsTruncated)
}

func TestScanClustersFailsOnClusterWithoutMembers(t *testing.T) {
	f := newIndexedFixture(t)
	f.writeCells(func(transaction client.ReadWriter) { transaction.Add(buildSizeKey("a"), 1) })
	_, err := collectRows(ScanClusters(t.Context(), f.takeSnapshot()))
	require.ErrorContains(t, err, `cluster "a" has size 1 but no member row`)
}

func TestWritePagesKeepsSourceVersionOfUnknownFormat(t *testing.T) {
	f := newFixture(t)
	change := parseChange(t, pageURL, 1, `"deleted":true`)
	f.writeCells(func(transaction client.ReadWriter) {
		transaction.Set(buildPageKey(pageURL, sourceColumn), append([]byte{pageFormat + 1}, encodePage(change)[1:]...))
	})
	_, err := f.index.WritePages(t.Context(), encodeVersions(t, change))
	require.ErrorIs(t, err, errInvalidPageEncoding)
	require.ErrorContains(t, err, pageURL)
}

func TestBucketSumIsExactModulo128Bits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sum bucketSum
		expected := new(big.Int)
		for range rapid.IntRange(1, 5).Draw(t, "termCount") {
			number := rapid.Int64().Draw(t, "number")
			hash := math.MaxUint64 - rapid.Uint64().Draw(t, "hashComplement")
			sum.addProduct(number, hash)
			expected.Add(expected, new(big.Int).Mul(big.NewInt(number), new(big.Int).SetUint64(hash)))
		}
		expected.Mod(expected, new(big.Int).Lsh(big.NewInt(1), 128))
		require.Equal(t, fmt.Sprintf("%032x", expected), fmt.Sprintf("%016x%016x", sum.High, sum.Low))
	})
}
