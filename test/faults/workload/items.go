package workload

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/combine"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/test/faults/history"
)

// An item is a cell that is written once, so no later change hides a row that a backfill
// has missed. Its value is a key of itemQueue, to which its writer and the observer of
// items each add 1. The observers of items and of the queue are registered under load.

// The values of history.Comparison.Check for items.
const (
	CheckQueueTotals         = "queue_totals"
	CheckRestoredQueueTotals = "restored_queue_totals"
)

const (
	itemColumn       = "item"
	itemKeyCount     = 16
	additionsPerItem = 2
	queueInterval    = 2 * time.Second
)

var itemQueue = combine.NewSumQueue("f_queue")

func addItem(_ context.Context, random *rand.Rand, transaction *recordedTransaction) error {
	key, queueKey := chooseKey(lastReceiptTable, itemColumn), strconv.Itoa(random.IntN(itemKeyCount))
	key.Row += "-" + transaction.writer.StartTimestamp().String()
	transaction.setCell(key, []byte(queueKey))
	return itemQueue.Add(transaction.writer, map[string]int64{queueKey: 1})
}

func (s *Storage) countItems(ctx context.Context, writer client.ReadWriter, rows []string) error {
	transaction := &recordedTransaction{storage: s, writer: writer, intent: history.Intent{Observer: "items", ObservedRows: rows}}
	var keys []history.Key
	for _, row := range rows {
		keys = append(keys, history.Key{Table: lastReceiptTable.name, Row: row, Column: itemColumn})
	}
	results, err := transaction.getCells(ctx, keys...)
	if err != nil {
		return err
	}
	updates := map[string]int64{}
	for _, result := range results {
		updates[result.Value]++
	}
	if err := itemQueue.Add(writer, updates); err != nil {
		return err
	}
	transaction.recordIntent()
	return nil
}

func (s *Storage) getQueueObserver() observer.Observer {
	return itemQueue.Observer(observer.Observer{Name: "items", Table: lastReceiptTable.name, Column: itemColumn, Backfill: true, Observe: s.countItems})
}

// ListBackfilledObservers returns the observers of the items and of their queue.
func (s *Storage) ListBackfilledObservers() []observer.Observer {
	queueObserver := s.getQueueObserver()
	return append(queueObserver.Upstream, queueObserver)
}

// CheckQueueUnderLoad repeats CompareQueue until ctx ends. The observers must be registered first.
func (s *Storage) CheckQueueUnderLoad(ctx context.Context) {
	rpc.Repeat(ctx, queueInterval, func() {
		ctx, cancel := context.WithTimeout(ctx, maxOperationTimeout)
		defer cancel()
		s.recordFailure("compare the queue", s.CompareQueue(ctx, CheckQueueTotals))
	})
}

// CompareQueue waits for the queue, and records under check whether each total counts
// the items from before the call, and no more than those of its snapshot.
func (s *Storage) CompareQueue(ctx context.Context, check string) error {
	through, err := s.Client.AllocateTimestamp(ctx)
	if err != nil {
		return err
	}
	if _, err := observer.Wait(ctx, s.Client, s.getQueueObserver(), through); err != nil {
		return err
	}
	var items []client.Cell
	var entries []combine.Entry[int64]
	snapshot, err := s.Client.View(ctx, 0, func(reader client.Reader) (err error) {
		if items, err = collectScan(reader.Scan(ctx, client.Range{Table: lastReceiptTable.name, Column: itemColumn})); err == nil {
			entries, err = collectScan(itemQueue.Scan(ctx, reader, ""))
		}
		return err
	})
	if err != nil {
		return err
	}
	type bounds struct{ minimum, actual, maximum int64 }
	totals := map[string]bounds{}
	for _, entry := range entries {
		totals[entry.Key] = bounds{actual: entry.Value}
	}
	for _, item := range items {
		total := totals[string(item.Value)]
		if total.maximum += additionsPerItem; item.Timestamp <= through {
			total.minimum += additionsPerItem
		}
		totals[string(item.Value)] = total
	}
	maps.DeleteFunc(totals, func(_ string, total bounds) bool {
		return total.minimum <= total.actual && total.actual <= total.maximum
	})
	s.Recorder.Record(history.Event{Comparison: &history.Comparison{
		Check: check, Subject: fmt.Sprintf("totals outside their bounds at snapshot %s, after a wait through %s", snapshot, through),
		Expected: "map[]", Actual: fmt.Sprintf("%+v", totals),
	}})
	return nil
}
