package ranking

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/crawl/synthetic"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// countingStore has the methods that the second stage calls, and counts their cells by table.
type countingStore struct {
	client.ReadWriter
	mutex sync.Mutex
	// cells is keyed by getScanGroup, and then by row.
	cells    map[client.Key]map[string][]byte
	counters map[client.Key]int64
	queued   []client.Cell
	totals   map[string]int
	// readTime is the time in the methods that read.
	readTime time.Duration
}

func getScanGroup(table, row string) client.Key {
	if owner, _, _ := splitParts(row); table == anchorTable || table == anchorOrderTable {
		return client.Key{Table: table, Row: owner}
	}
	return client.Key{Table: table}
}

func (s *countingStore) beginRead() (endRead func()) {
	s.mutex.Lock()
	startTime := time.Now()
	return func() {
		s.readTime += time.Since(startTime)
		s.mutex.Unlock()
	}
}

func (s *countingStore) BatchGet(_ context.Context, keys []client.Key) ([]client.Cell, error) {
	defer s.beginRead()()
	cells := make([]client.Cell, len(keys))
	for index, key := range keys {
		value, exists := s.cells[getScanGroup(key.Table, key.Row)][key.Row]
		cells[index] = client.Cell{Key: key, Value: value, Exists: exists}
		s.totals[key.Table+"-reads"]++
	}
	return cells, nil
}

func (s *countingStore) BatchSum(_ context.Context, keys []client.Key) ([]client.Counter, error) {
	defer s.beginRead()()
	counters := make([]client.Counter, len(keys))
	for index, key := range keys {
		counters[index] = client.Counter{Key: key, Values: []int64{s.counters[key]}}
		s.totals[key.Table+"-reads"]++
	}
	return counters, nil
}

func (s *countingStore) Scan(_ context.Context, rows client.Range) iter.Seq2[client.Cell, error] {
	return func(yield func(client.Cell, error) bool) {
		defer s.beginRead()()
		s.totals[rows.Table+"-scans"]++
		group := s.cells[getScanGroup(rows.Table, rows.Start)]
		for _, row := range slices.Sorted(maps.Keys(group))[:min(len(group), rows.Limit)] {
			if !yield(client.Cell{Key: buildKey(rows.Table, row), Value: group[row], Exists: true}, nil) {
				return
			}
		}
	}
}

func (s *countingStore) Set(key client.Key, value []byte) {
	s.totals[key.Table+"-writes"]++
	s.totals[key.Table+"-B"] += len(key.Row) + len(value)
	key.Row, value = string([]byte(key.Row)), slices.Clone(value)
	if group := getScanGroup(key.Table, key.Row); key.Table == updateTable {
		s.queued = append(s.queued, client.Cell{Key: key, Value: value, Exists: true})
	} else if s.cells[group] == nil {
		s.cells[group] = map[string][]byte{key.Row: value}
	} else {
		s.cells[group][key.Row] = value
	}
}

func (s *countingStore) Delete(key client.Key) {
	s.totals[key.Table+"-writes"]++
	s.totals[key.Table+"-B"] += len(key.Row)
	delete(s.cells[getScanGroup(key.Table, key.Row)], key.Row)
}

func (s *countingStore) Copy(source client.Cell, _ string) { s.Set(source.Key, source.Value) }
func (*countingStore) Add(client.Key, ...int64)            {}
func (*countingStore) Notify(client.Key)                   {}
func (*countingStore) StartTimestamp() client.Timestamp    { return 1 }

type discardingWriter struct{ client.ReadWriter }

func (discardingWriter) Set(client.Key, []byte) {}
func (discardingWriter) Delete(client.Key)      {}

// queueChange does the part of the first stage that the second depends on.
func (s *countingStore) queueChange(updates *Updates, domains *domain.Resolver, previous, next *crawl.Change) {
	sourceDomain, states := getURLDomain(domains, next.URL), [...]PageState{crawl.KindDeleted: PageGone, crawl.KindRedirect: PageFetched, crawl.KindLive: PageFetched}
	addMissing := func(page, other *crawl.Change, delta int64) {
		s.counters[schema.BuildSizeKey(page.ContentHash)] += delta
		for _, current := range page.Links {
			if targetDomain := getURLDomain(domains, current.URL); targetDomain != sourceDomain && !slices.Contains(other.Links, current) {
				updates.AddLink(sourceDomain, targetDomain, []byte(current.URL), []byte(current.Anchor), current.Rel, delta)
			}
		}
	}
	addMissing(previous, next, -1)
	addMissing(next, previous, 1)
	updates.MoveClusterMember(previous.ContentHash, next.ContentHash)
	updates.MovePage(next.URL, sourceDomain, states[previous.Kind], states[next.Kind])
}

// BenchmarkSecondStage reports the worker's time and the stores' cells for each page change. Run it with -cpu 1.
func BenchmarkSecondStage(b *testing.B) {
	const warmUpRunCount, runChangeCount = 30, 10_000
	domains, err := domain.NewResolver(domain.GetDefaultSuffixList())
	require.NoError(b, err)
	store := &countingStore{cells: map[client.Key]map[string][]byte{}, counters: map[client.Key]int64{}, totals: map[string]int{}}
	generator, indexByURL, changeCount := synthetic.New(1), map[string]int64{}, int64(0)
	var batches batchPool
	var caches [bucketCount]*cellCache
	for bucket := range caches {
		caches[bucket] = &cellCache{capacityBytes: 4 << 20}
	}
	applyChanges := func() time.Duration {
		updates := NewUpdates(store)
		for range runChangeCount {
			previous, next := crawl.Change{}, generator.GetChange(changeCount)
			if index, isKnown := indexByURL[next.URL]; isKnown {
				previous = generator.GetChange(index)
			}
			store.queueChange(updates, domains, &previous, &next)
			indexByURL[string([]byte(next.URL))], changeCount = changeCount, changeCount+1
		}
		updates.Flush()
		startTime := time.Now()
		changes := batches.acquireBatch(store, domains)
		changes.caches, store.readTime = caches, 0
		for _, cell := range store.queued {
			require.NoError(b, decodeUpdates(cell, changes))
		}
		require.NoError(b, changes.computeWrites(b.Context()))
		changes.writeTo(discardingWriter{})
		elapsed := time.Since(startTime) - store.readTime
		for index := range changes.writes {
			changes.writes[index].cache = nil
		}
		changes.writeTo(store)
		batches.releaseBatch(changes, 1<<30)
		store.queued = nil
		return elapsed
	}
	for range warmUpRunCount {
		applyChanges()
	}
	clear(store.totals)
	var runTimes []time.Duration
	for b.Loop() {
		runTimes = append(runTimes, applyChanges())
	}
	b.ReportMetric(float64(slices.Min(runTimes))/runChangeCount, "least-ns/change")
	for unit, total := range store.totals {
		b.ReportMetric(float64(total)/float64(b.N*runChangeCount), unit)
	}
}
