package combine_test

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/combine"
	"github.com/cutwater/cutwater/observer"
)

// testTimeout only ends a test that has failed.
const testTimeout = time.Minute

var totalsKey = client.Key{Table: "totals", Row: "sums", Column: "v"}

type fixture[Value any] struct {
	t       *testing.T
	ctx     context.Context
	cluster *clustertest.Cluster
	client  *client.Client
	queue   combine.Queue[Value]
}

func startFixture[Value any](t *testing.T, queue combine.Queue[Value]) *fixture[Value] {
	cluster := clustertest.Start(t, clustertest.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	f := &fixture[Value]{t, ctx, cluster, cluster.NewClient(), queue}
	require.NoError(t, observer.Register(ctx, f.client, queue.Observer()))
	return f
}

func (f *fixture[Value]) beginTransaction() *client.Transaction {
	transaction, err := f.client.Begin(f.ctx)
	require.NoError(f.t, err)
	return transaction
}

// addUpdates does not retry, so it fails on a conflict.
func (f *fixture[Value]) addUpdates(calls ...map[string]Value) error {
	transaction, err := f.client.Begin(f.ctx)
	for index := 0; err == nil && index < len(calls); index++ {
		err = f.queue.Add(transaction, calls[index])
	}
	if err == nil {
		_, err = transaction.Commit(f.ctx)
	}
	return err
}

// waitForValues returns all values once no update is pending.
func (f *fixture[Value]) waitForValues() map[string]Value {
	snapshot := f.cluster.WaitForObserver(f.queue.Observer())
	values := map[string]Value{}
	for entry, err := range f.queue.Scan(f.ctx, snapshot, "") {
		require.NoError(f.t, err)
		values[entry.Key] = entry.Value
	}
	for cell, err := range snapshot.Scan(f.ctx, client.Range{Table: f.queue.Name + "_updates"}) {
		require.Fail(f.t, "an update remains", "cell %s, error %v", cell.Key, err)
	}
	return values
}

// newTrackedSums returns a queue that keeps the number of its keys and the sum of their values.
func newTrackedSums() combine.Queue[int64] {
	queue := combine.NewSumQueue("sums")
	queue.OnChange = func(_ context.Context, transaction client.ReadWriter, changes []combine.Change[int64]) error {
		for _, change := range changes {
			if change.Existed {
				transaction.Add(totalsKey, -1, -change.Old)
			}
			if change.Exists {
				transaction.Add(totalsKey, 1, change.New)
			}
		}
		return nil
	}
	return queue
}

func requireSums(f *fixture[int64], expected map[string]int64) {
	f.t.Helper()
	require.Equal(f.t, expected, f.waitForValues())
	totals, err := f.beginTransaction().Sum(f.ctx, totalsKey)
	require.NoError(f.t, err)
	var sum int64
	for _, value := range expected {
		sum += value
	}
	require.Equal(f.t, []int64{int64(len(expected)), sum}, []int64{totals.GetValue(0), totals.GetValue(1)})
}

func TestConcurrentUpdatesCountOnceThroughRestarts(t *testing.T) {
	t.Parallel()
	f := startFixture(t, newTrackedSums())
	f.cluster.StartWorker(f.queue.Observer())
	expected := map[string]int64{}
	for round := range uint64(3) {
		// Updates that are pending under another bucket count must still apply.
		f.queue.BucketCount = 1 + 5*int(round)
		stopWorker := f.cluster.StartWorker(f.queue.Observer())
		var group sync.WaitGroup
		for writer := range uint64(8) {
			random := rand.New(rand.NewPCG(round, writer))
			var calls []map[string]int64
			for range 40 {
				key, delta := fmt.Sprint("key\x00", random.IntN(1+random.IntN(60))), random.Int64N(5)-2
				calls, expected[key] = append(calls, map[string]int64{key: delta, "": 1}), expected[key]+delta
				expected[""]++
			}
			group.Go(func() {
				for pair := range slices.Chunk(calls, 2) {
					assert.NoError(t, f.addUpdates(pair...))
				}
			})
		}
		group.Wait()
		f.cluster.StoreNodes[0].Stop()
		f.cluster.StoreNodes[0].Start()
		stopWorker()
	}
	maps.DeleteFunc(expected, func(_ string, sum int64) bool { return sum == 0 })
	requireSums(f, expected)
}

// The sum of these updates is zero, so only their deletion can make the runs conflict.
func TestOnlyOneOfTwoRunsForAnUpdateCommits(t *testing.T) {
	t.Parallel()
	f := startFixture(t, newTrackedSums())
	require.NoError(t, f.addUpdates(map[string]int64{"a": 1}, map[string]int64{"a": -1}))
	var segments []string
	for cell, err := range f.beginTransaction().Scan(f.ctx, client.Range{Table: "sums_updates", Limit: 1}) {
		require.NoError(t, err)
		segment, _, _ := strings.Cut(cell.Row, "\x00")
		segments = append(segments, segment)
	}
	first, second := f.beginTransaction(), f.beginTransaction()
	for _, run := range []*client.Transaction{first, second} {
		require.NoError(t, f.queue.Observer().Observe(f.ctx, run, segments))
	}
	_, err := first.Commit(f.ctx)
	require.NoError(t, err)
	_, err = second.Commit(f.ctx)
	require.ErrorIs(t, err, client.ErrConflict)
}

func TestUpdateThatCommitsAfterItsSegmentWasAppliedCounts(t *testing.T) {
	t.Parallel()
	f := startFixture(t, newTrackedSums())
	f.cluster.StartWorker(f.queue.Observer())
	late, abandoned := f.beginTransaction(), f.beginTransaction()
	require.NoError(t, f.queue.Add(late, map[string]int64{"a": 10}))
	require.NoError(t, f.queue.Add(abandoned, map[string]int64{"a": 100}))
	require.NoError(t, f.addUpdates(map[string]int64{"a": 1}))
	requireSums(f, map[string]int64{"a": 1})
	_, err := late.Commit(f.ctx)
	require.NoError(t, err)
	requireSums(f, map[string]int64{"a": 11})
}

func TestUpdatesSurviveWhileTheObserverIsNotRegistered(t *testing.T) {
	t.Parallel()
	f := startFixture(t, newTrackedSums())
	require.NoError(t, f.addUpdates(map[string]int64{"a": 1}, map[string]int64{"a": 2}))
	require.NoError(t, observer.Unregister(f.ctx, f.client, f.queue.Observer()))
	require.NoError(t, f.addUpdates(map[string]int64{"a": 4, "b": 8}))
	f.cluster.StartWorker(f.queue.Observer())
	requireSums(f, map[string]int64{"a": 7, "b": 8})
}

func TestOnChangeGetsOnlyChangedValues(t *testing.T) {
	t.Parallel()
	type set = map[string]bool
	f := startFixture(t, combine.Queue[set]{
		Name: "tags", Codec: combine.JSON[set]{},
		Combine: func(values []set) (set, bool) {
			for _, value := range values[1:] {
				maps.Copy(values[0], value)
			}
			return values[0], true
		},
		OnChange: func(_ context.Context, transaction client.ReadWriter, changes []combine.Change[set]) error {
			transaction.Add(totalsKey, 1, int64(len(changes[0].New)-len(changes[0].Old)))
			return nil
		},
	})
	f.cluster.StartWorker(f.queue.Observer())
	for _, tag := range []string{"red", "green", "red"} {
		require.NoError(t, f.addUpdates(map[string]set{"a": {tag: true}}))
		f.waitForValues()
	}
	reader := f.beginTransaction()
	totals, err := reader.Sum(f.ctx, totalsKey)
	require.NoError(t, err)
	require.Equal(t, []int64{2, 2}, totals.Values)
	for key, expected := range map[string]set{"a": {"red": true, "green": true}, "absent": nil} {
		value, exists, err := f.queue.Get(f.ctx, reader, key)
		require.NoError(t, err)
		require.Equal(t, expected, value)
		require.Equal(t, expected != nil, exists)
	}
}

func TestInvalidUpdatesAreRefusedWithoutAWrite(t *testing.T) {
	t.Parallel()
	f := startFixture(t, combine.Queue[float64]{Name: "maxima", Codec: combine.JSON[float64]{}, Combine: func(values []float64) (float64, bool) { return slices.Max(values), true }})
	f.cluster.StartWorker(f.queue.Observer())
	transaction := f.beginTransaction()
	require.ErrorIs(t, f.queue.Add(transaction, map[string]float64{"a": 1, strings.Repeat("k", client.MaxRowLength+1): 1}), client.ErrInvalidKey)
	require.ErrorContains(t, f.queue.Add(transaction, map[string]float64{"a": 1, "b": math.NaN()}), `encode the update of key "b"`)
	_, err := transaction.Commit(f.ctx)
	require.NoError(t, err)
	require.Empty(t, f.waitForValues())
}

func TestUndecodableUpdateIsQuarantined(t *testing.T) {
	t.Parallel()
	f := startFixture(t, combine.Queue[string]{Name: "sums", Codec: combine.JSON[string]{}})
	require.NoError(t, f.addUpdates(map[string]string{"a": "text"}))
	f.cluster.StartWorker(newTrackedSums().Observer())
	_, err := observer.Wait(f.ctx, f.client, f.queue.Observer(), f.beginTransaction().StartTimestamp())
	require.ErrorContains(t, err, `queue "sums": decode a value of key "a"`)
}
