package ranking

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/metadata"
	"github.com/cutwater/cutwater/observer"
)

// fixture is the second stage without workers, and a model of the updates that it was given.
type fixture struct {
	*Views
	t          *testing.T
	linkCounts map[link]int64
	pageStates map[string]PageState
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{StoreCount: 1, Network: &memnet.Network{}}).NewClient()
		cache, err := metadata.Open(t.Context(), cluster)
		require.NoError(t, err)
		f := &fixture{New(cluster, cache), t, map[link]int64{}, map[string]PageState{}}
		f.SetCacheBytes(bucketCount << 15)
		require.NoError(t, f.Configure(t.Context(), true))
		test(t, f)
	})
}

func (f *fixture) getDomain(url string) string { return getURLDomain(f.metadata.GetDomains(), url) }

func (f *fixture) beginTransaction() *client.Transaction {
	transaction, err := f.cluster.Begin(f.t.Context())
	require.NoError(f.t, err)
	return transaction
}

func (f *fixture) commitTransaction(transaction *client.Transaction) {
	_, err := transaction.Commit(f.t.Context())
	require.NoError(f.t, err)
}

func (f *fixture) takeSnapshot() *client.Snapshot {
	snapshot, err := f.cluster.NewSnapshot(f.t.Context())
	require.NoError(f.t, err)
	return snapshot
}

func (f *fixture) addLinks(updates *Updates, delta int64, links ...link) {
	for _, added := range links {
		rel := crawl.RelUGC
		if added.isFollowed {
			rel = 0
		}
		updates.AddLink(added.sourceDomain, f.getDomain(added.target), []byte(added.target), []byte(added.anchor), rel, delta)
		if f.linkCounts[added] += delta; f.linkCounts[added] == 0 {
			delete(f.linkCounts, added)
		}
	}
}

// queueLinks commits transaction with delta for each of links.
func (f *fixture) queueLinks(transaction *client.Transaction, delta int64, links ...link) {
	updates := NewUpdates(transaction)
	f.addLinks(updates, delta, links...)
	updates.Flush()
	f.commitTransaction(transaction)
}

// applyFirstUpdates commits one run for all buckets.
func (f *fixture) applyFirstUpdates(byteLimit int64) (hasMore bool) {
	transaction := f.beginTransaction()
	err := f.ApplyUpdates(f.t.Context(), transaction, bucketRows[:], byteLimit)
	if hasMore = errors.Is(err, observer.ErrIncomplete); !hasMore {
		require.NoError(f.t, err)
	}
	f.commitTransaction(transaction)
	return hasMore
}

func (f *fixture) applyAllUpdates(byteLimit int64) {
	for hasMore := true; hasMore; {
		hasMore = f.applyFirstUpdates(byteLimit)
	}
}

// computeFeatures returns the model's targets in the order of ListTopURLs.
func (f *fixture) computeFeatures() []Features {
	byTarget, isReferrer, anchorLinks := map[string]Features{}, map[[2]string]bool{}, map[[2]string]int64{}
	for current, count := range f.linkCounts {
		features := byTarget[current.target]
		if features.Target, features.ExternalInlinks = current.target, features.ExternalInlinks+count; current.isFollowed {
			features.FollowedExternalInlinks += count
		}
		if key := [2]string{current.target, current.sourceDomain}; !isReferrer[key] {
			isReferrer[key], features.ReferringDomains = true, features.ReferringDomains+1
		}
		features.Anchors = []Anchor{}
		byTarget[current.target] = features
		anchorLinks[[2]string{current.target, current.anchor}] += count
	}
	for _, key := range slices.SortedFunc(maps.Keys(anchorLinks), func(first, second [2]string) int {
		return cmp.Or(cmp.Compare(anchorLinks[second], anchorLinks[first]), strings.Compare(first[1], second[1]))
	}) {
		if features := byTarget[key[0]]; key[1] != "" && len(features.Anchors) < MaxAnchors {
			features.Anchors = append(features.Anchors, Anchor{key[1], anchorLinks[key]})
			byTarget[key[0]] = features
		}
	}
	targets := slices.AppendSeq([]Features{}, maps.Values(byTarget))
	slices.SortFunc(targets, func(first, second Features) int {
		return cmp.Or(cmp.Compare(second.ReferringDomains, first.ReferringDomains), strings.Compare(f.getDomain(first.Target), f.getDomain(second.Target)), strings.Compare(first.Target, second.Target))
	})
	return targets
}

func (f *fixture) requireTopURLs(selection URLSelection, limit int) {
	f.t.Helper()
	expected := slices.DeleteFunc(f.computeFeatures(), func(features Features) bool {
		return (selection.Domain != "" && f.getDomain(features.Target) != selection.Domain) ||
			(selection.States != nil && !slices.Contains(selection.States, f.pageStates[features.Target]))
	})
	actual, err := ListTopURLs(f.t.Context(), f.takeSnapshot(), selection, limit)
	require.NoError(f.t, err)
	require.Equal(f.t, expected[:min(len(expected), limit)], actual, "selection %+v, limit %d", selection, limit)
}

// requireConsistentTables fails unless the stored and queued amounts are those of the model, and no row has a defect.
func (f *fixture) requireConsistentTables() {
	f.t.Helper()
	differences, snapshot := map[Quantity]int64{}, f.takeSnapshot()
	addStored := func(quantity Quantity, amount int64) {
		quantity.Key, quantity.Subkey = strings.Clone(quantity.Key), strings.Clone(quantity.Subkey)
		if differences[quantity] += amount; differences[quantity] == 0 {
			delete(differences, quantity)
		}
	}
	audit := &Audit{f.metadata.GetDomains(), addStored, func(quantity Quantity, amount int64) { addStored(quantity, -amount) }}
	for current, count := range f.linkCounts {
		queuedAmounts{audit: audit}.addLink(current, -count)
	}
	for url, state := range f.pageStates {
		audit.AddExpected(Quantity{Kind: KindPageState, Key: url}, int64(state))
	}
	var checkedKeys []client.Key
	for _, table := range Tables {
		for page, err := range snapshot.ScanRowPages(f.t.Context(), client.Range{Table: table}, client.Cells|client.Counters) {
			require.NoError(f.t, err)
			for entry := range page.All() {
				isValid, needsCheck := audit.AddEntry(entry)
				if require.True(f.t, isValid); needsCheck {
					checkedKeys = append(checkedKeys, entry.GetKey())
				}
			}
		}
	}
	require.Empty(f.t, differences)
	defects, err := FindDefects(f.t.Context(), snapshot, audit.Domains, checkedKeys, 0)
	require.NoError(f.t, err)
	require.Empty(f.t, defects)
}
