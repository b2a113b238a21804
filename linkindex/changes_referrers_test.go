package linkindex

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

const referredDomainCount = 20

// writeDomainLinks makes the page url link to the first domainCount of some domains.
func (f *fixture) writeDomainLinks(url string, fetchSecond int64, domainCount int) client.Timestamp {
	var links []string
	for index := range domainCount {
		links = append(links, fmt.Sprintf(`"https://site%02d.org/"`, index))
	}
	return f.writeChanges(parseChange(f.t, url, fetchSecond, `"links":[`+strings.Join(links, ",")+`]`)).Timestamp
}

// listEventPartitions returns, by domain, the indexes of the partitions that have its events of views.
func (f *fixture) listEventPartitions(earlier, later *client.Snapshot, views ChangeViews) map[string][]int {
	partitionsByDomain := map[string][]int{}
	for partition := (client.Partition{Count: 4}); partition.Index < partition.Count; partition.Index++ {
		addEvent := func(name string) error {
			if strings.HasPrefix(name, "site") {
				partitionsByDomain[name] = append(partitionsByDomain[name], partition.Index)
			}
			return nil
		}
		require.NoError(f.t, f.index.VisitChanges(f.t.Context(), later, earlier.Timestamp(), ChangeQuery{Views: views, Partition: partition}, ChangeHandlers{
			OnDomain:        func(delta, _ DomainSummary) error { return addEvent(delta.Domain) },
			OnReferrerCount: func(count ReferrerCount) error { return addEvent(count.Domain) },
		}))
	}
	require.Len(f.t, partitionsByDomain, referredDomainCount)
	return partitionsByDomain
}

func TestEventsOfOneDomainShareAPartition(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.enableRankingViews()
		f.startBothStages()
		addReferrer := func(url string) *client.Snapshot {
			f.writeDomainLinks(url, 1, referredDomainCount)
			return f.waitForAllViews()
		}
		earlier, later := f.waitForAllViews(), addReferrer("https://b.com/")

		domainPartitions := f.listEventPartitions(earlier, later, DomainChanges)
		require.Equal(t, domainPartitions, f.listEventPartitions(earlier, later, ReferrerCountChanges))
	})
}

func TestPartitionOfReferrerCountsRefusesIntervalAcrossUpgrade(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.enableRankingViews()
		f.startBothStages()
		f.writeCells(func(transaction client.ReadWriter) { transaction.Delete(schema.ReferrerPartitionKey) })
		earlier := f.waitForAllViews()
		f.enableRankingViews()
		// An interval without events must fail too, or the next one would continue the copy by the new rule.
		later := f.waitForAllViews()
		query := ChangeQuery{Views: DomainChanges | ReferrerCountChanges, Partition: client.Partition{Index: 1, Count: 4}}
		require.ErrorIs(t, f.index.CheckChanges(t.Context(), later, earlier.Timestamp(), query), ErrPartitionChanged)
		require.ErrorIs(t, f.index.VisitChanges(t.Context(), later, earlier.Timestamp(), query, ChangeHandlers{}), client.ErrSnapshotTooOld)

		f.writeDomainLinks("https://a.com/", 1, referredDomainCount)
		later = f.waitForAllViews()
		f.listEventPartitions(earlier, later, DomainChanges)
		eventCount := 0
		require.NoError(t, f.index.VisitChanges(t.Context(), later, earlier.Timestamp(), ChangeQuery{Views: ReferrerCountChanges},
			ChangeHandlers{OnReferrerCount: func(ReferrerCount) error { eventCount++; return nil }}))
		require.Equal(t, referredDomainCount, eventCount)
	})
}

// exportDomainsDuringRankingLag removes links while the second stage is stopped, and returns the rows of the domains export.
func (f *fixture) exportDomainsDuringRankingLag() (rows []string) {
	stopWorker := f.startBothStages()
	f.writeDomainLinks("https://site01.org/", 1, 0)
	f.writeDomainLinks(pageURL, 1, 3)
	f.waitForAllViews()
	stopWorker()
	f.startWorker()
	snapshot := f.waitUntilIndexed(f.writeDomainLinks(pageURL, 2, 0))
	for _, ranked := range requireRows(f.t, RankedDomainScan.ScanRange(f.t.Context(), f.index, snapshot, Filter{}, client.Range{Table: schema.DomainTable})) {
		rows = append(rows, fmt.Sprint(ranked.Domain, " ", ranked.Pages, ranked.Inlinks, *ranked.ReferringDomains))
	}
	return rows
}

func TestExportHasDomainsWhoseOnlyFieldIsTheirReferrers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.enableRankingViews()
		require.Equal(t, []string{"example.com 1 0 0", "site00.org 0 0 1", "site01.org 1 0 1", "site02.org 0 0 1"}, f.exportDomainsDuringRankingLag())
	})
}
