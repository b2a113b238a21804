package linkindex

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/linkindex/internal/verify"
)

func (f *fixture) repairIndex() *RepairReport {
	f.t.Helper()
	report, err := f.index.Repair(f.t.Context())
	require.NoError(f.t, err)
	require.Empty(f.t, report.Differences)
	require.Empty(f.t, f.verifyIndex().Differences)
	return report
}

// listCorruptions returns each kind of damage to the index of newIndexedFixture, by name.
func listCorruptions(t *testing.T) map[string]corruption {
	linkKey, countKey := buildInlinkKeys(sourceA, targetURL)
	extraLinkKey, extraCountKey := buildInlinkKeys(sourceA, "http://x.com/")
	orphanLinkKey, _ := buildInlinkKeys("http://uncrawled.com/", targetURL)
	setCell := func(key client.Key, value string) corruption { return replaceCell(key, nil, []byte(value)) }
	deleteCell := func(key client.Key) corruption { return replaceCell(key, nil, nil) }
	indexedKey := buildPageKey(sourceA, schema.IndexedColumn)
	encodeOther := func(fetchSecond int64) string {
		return string(schema.EncodePage(parseChange(t, sourceA, fetchSecond, `"content_hash":"other","links":["http://other.com/"]`)))
	}
	return map[string]corruption{
		"missing link":            deleteCell(linkKey),
		"extra link":              setCell(extraLinkKey, "\x00T"),
		"link of no page":         setCell(orphanLinkKey, "\x00T"),
		"altered link":            setCell(linkKey, "\x02U"),
		"link without a value":    setCell(linkKey, ""),
		"link in another column":  setCell(client.Key{Table: schema.InlinkTable, Row: linkKey.Row, Column: "w"}, "\x00"),
		"malformed link key":      setCell(client.Key{Table: schema.InlinkTable, Row: "no separator", Column: schema.ValueColumn}, "\x00"),
		"missing count":           addToCounter(countKey, -2),
		"extra count":             addToCounter(extraCountKey, -1),
		"count with two fields":   addToCounter(countKey, 3, 4),
		"malformed count key":     addToCounter(linkKey, 1, 2),
		"missing member":          deleteCell(schema.BuildMemberKey("h", sourceA)),
		"extra member":            setCell(schema.BuildMemberKey("x", sourceA), ""),
		"member that is no URL":   setCell(schema.BuildMemberKey("h", "\x00"), ""),
		"member with a value":     setCell(schema.BuildMemberKey("h", sourceA), "x"),
		"altered size":            addToCounter(schema.BuildSizeKey("h"), -1),
		"malformed size key":      addToCounter(client.Key{Table: schema.ClusterSizeTable, Row: "h", Column: schema.ValueColumn}, 1),
		"altered domain":          addToCounter(schema.BuildDomainKey("t.com"), 0, 0, 1, -1),
		"domain with five fields": addToCounter(schema.BuildDomainKey("a.com"), 0, 0, 0, 0, 5),
		"missing indexed page":    deleteCell(indexedKey),
		"older indexed page":      setCell(indexedKey, encodeOther(4)),
		"newer indexed page":      setCell(indexedKey, encodeOther(6)),
		"malformed indexed page":  setCell(indexedKey, "x"),
		"extra indexed page":      setCell(buildPageKey("http://a.com/extra", schema.IndexedColumn), encodeOther(5)),
		"malformed source page":   setCell(buildPageKey(sourceB, schema.SourceColumn), "x"),
		"malformed page key":      setCell(client.Key{Table: schema.PageTable, Row: "no host", Column: schema.SourceColumn}, "x"),
	}
}

func TestRepairCorrectsEachKindOfDifference(t *testing.T) {
	f, corruptions := newIndexedFixture(t), listCorruptions(t)
	expected := f.readViews(f.takeSnapshot())
	require.Zero(t, f.repairIndex().RepairedCount)
	requireRepair := func(name string) {
		require.NotEmpty(t, f.verifyIndex().Differences, name)
		report := f.repairIndex()
		require.Len(t, report.Repaired, int(report.RepairedCount), name)
		require.NotZero(t, report.RepairedCount, name)
		require.Equal(t, expected, f.readViews(f.takeSnapshot()), name)
	}
	for name, corrupt := range corruptions {
		f.writeCells(func(transaction client.ReadWriter) { corrupt(transaction, false) })
		requireRepair(name)
	}
	f.writeCells(func(transaction client.ReadWriter) {
		for _, corrupt := range corruptions {
			corrupt(transaction, false)
		}
	})
	requireRepair("all at once")
}

func TestRepairCorrectsEachRowOnce(t *testing.T) {
	f := newIndexedFixture(t)
	f.writeCells(func(transaction client.ReadWriter) {
		for _, source := range []string{sourceA, sourceB} {
			linkKey, _ := buildInlinkKeys(source, targetURL)
			transaction.Delete(linkKey)
		}
	})
	require.EqualValues(t, 2, f.repairIndex().RepairedCount)
}

// startRepairIteration returns a function that runs an iteration of repair on the present snapshot.
func (f *fixture) startRepairIteration() func() error {
	verification := f.beginVerification()
	return func() error { return f.index.verifier.RepairVerification(f.t.Context(), verification, &RepairReport{}) }
}

func TestTwoRepairsOfOneSnapshotCorrectACounterOnce(t *testing.T) {
	f := newIndexedFixture(t)
	f.writeCells(func(transaction client.ReadWriter) { transaction.Add(schema.BuildSizeKey("h"), 5) })
	runFirst, runSecond := f.startRepairIteration(), f.startRepairIteration()
	require.NoError(t, runFirst())
	require.ErrorIs(t, runSecond(), verify.ErrRepairSuperseded)
	require.Empty(t, f.verifyIndex().Differences)
}

func TestRepairFollowsPagesThatChangedAfterItsSnapshot(t *testing.T) {
	f := newIndexedFixture(t)
	f.writeCells(func(transaction client.ReadWriter) {
		for _, source := range []string{sourceA, sourceB} {
			linkKey, countKey := buildInlinkKeys(source, targetURL)
			extraLinkKey, _ := buildInlinkKeys(source, "http://x.com/")
			transaction.Delete(linkKey)
			transaction.Add(countKey, 7)
			transaction.Set(extraLinkKey, []byte("\x00extra"))
			transaction.Delete(schema.BuildMemberKey("h", source))
		}
		transaction.Set(schema.BuildMemberKey("new", sourceA), []byte("malformed"))
	})
	runStaleDefectRound := f.startRepairIteration()
	f.startWorker()
	f.indexChanges(parseChange(t, sourceA, 6, `"content_hash":"new","links":[{"url":"`+targetURL+`","anchor":"T"}]`))
	require.NoError(t, runStaleDefectRound())
	members, err := ListClusterMembers(t.Context(), f.takeSnapshot(), "new", "", 0)
	require.NoError(t, err)
	require.Equal(t, []string{sourceA}, members)

	runStaleRound := f.startRepairIteration()
	f.indexChanges(
		parseChange(t, sourceA, 7, `"content_hash":"h","links":["http://x.com/"]`),
		parseChange(t, sourceB, 7, `"content_hash":"h","links":[{"url":"`+targetURL+`","anchor":"T"}]`))
	require.NoError(t, runStaleRound())
	require.Empty(t, f.verifyIndex().Differences)
}

func TestConcurrentAndCanceledRepairsUnderLoadCorrectManyRows(t *testing.T) {
	const pageCount, linksPerPage = 300, 20
	f := newFixture(t)
	f.startWorker()
	random := rand.New(rand.NewPCG(1, 2))
	buildPage := func(pageIndex int, fetchSecond int64) *crawl.Change {
		page := parseChange(t, fmt.Sprintf("http://p%d.com/", pageIndex), fetchSecond, fmt.Sprintf(`"content_hash":"%d","links":[]`, random.IntN(9)))
		page.Links = buildLinks(2*linksPerPage, "t", 30, random.IntN(2))[random.IntN(linksPerPage):][:linksPerPage]
		return page
	}
	var pages []*crawl.Change
	for pageIndex := range pageCount {
		pages = append(pages, buildPage(pageIndex, 1))
	}
	f.indexChanges(pages...)
	f.writeCells(func(transaction client.ReadWriter) {
		for _, page := range pages {
			for _, link := range page.Links {
				linkKey, countKey := buildInlinkKeys(page.URL, link.URL)
				transaction.Delete(linkKey)
				transaction.Add(countKey, 1)
			}
		}
	})

	loadContext, stopLoad := context.WithCancel(t.Context())
	var load, repairs errgroup.Group
	load.Go(func() error {
		for fetchSecond := int64(2); loadContext.Err() == nil; fetchSecond++ {
			if _, err := f.index.WritePages(t.Context(), encodeVersions(t, buildPage(random.IntN(pageCount/10), fetchSecond))); err != nil {
				return err
			}
		}
		return nil
	})
	// One repair is canceled once it has committed. These limits give it several files.
	canceledContext, cancelRepair := context.WithCancel(t.Context())
	var hasReturned atomic.Bool
	repairs.Go(func() error {
		defer hasReturned.Store(true)
		_, _ = f.index.verifier.RepairWithLimit(canceledContext, 2000)
		return nil
	})
	for marker := (client.Cell{}); !marker.Exists; {
		isFinal := hasReturned.Load()
		var err error
		marker, err = f.takeSnapshot().Get(t.Context(), schema.RepairMarkerKey)
		require.NoError(t, err)
		require.True(t, marker.Exists || !isFinal, "the repair returned without a commit")
	}
	cancelRepair()
	// The smaller limit makes more partitions than one scan keeps.
	for _, maxCollectedRows := range []int64{2000, 20} {
		repairs.Go(func() error {
			report, err := f.index.verifier.RepairWithLimit(t.Context(), maxCollectedRows)
			if err == nil && len(report.Differences) > 0 {
				err = fmt.Errorf("differences remain: %v", report.Differences)
			}
			return err
		})
	}
	err := repairs.Wait()
	stopLoad()
	require.NoError(t, load.Wait())
	require.NoError(t, err)
	report := f.verifyIndex()
	require.Empty(t, report.Differences)
	require.EqualValues(t, pageCount*linksPerPage, report.RowCounts.Inlinks)
}
