package workload

import (
	"context"
	"math/rand/v2"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/test/faults/history"
)

// ListObservers returns the observers of GetSchema. They write only counters and
// receipts, so nothing but the ack keeps two runs from both committing.
func (s *Storage) ListObservers() []observer.Observer {
	var observers []observer.Observer
	for _, description := range GetSchema().Observers {
		observe := func(ctx context.Context, writer client.ReadWriter, rows []string) error {
			transaction := &recordedTransaction{storage: s, writer: writer, intent: history.Intent{Observer: description.Name, ObservedRows: rows}}
			var keys []history.Key
			for _, row := range rows {
				keys = append(keys, history.Key{Table: description.Table, Row: row, Column: valueColumn})
			}
			if _, err := transaction.getCells(ctx, keys...); err != nil {
				return err
			}
			transaction.addToCounter(chooseKey(counterTable, description.Name), int64(len(rows)))
			transaction.recordIntent()
			return nil
		}
		observers = append(observers, observer.Observer{
			Name: description.Name, Table: description.Table, Column: description.Column, Weak: description.IsWeak, Observe: observe,
		})
	}
	return observers
}

func (s *Storage) chooseObserver(random *rand.Rand) observer.Observer {
	observers := s.ListObservers()
	return observers[random.IntN(len(observers))]
}

func (s *Storage) recordWatermark(origin, observerName string, processed, visible client.Timestamp) {
	s.Recorder.Record(history.Event{Watermark: &history.Watermark{Origin: origin, Observer: observerName, Processed: uint64(processed), Visible: uint64(visible)}})
}

func (s *Storage) getWatermark(ctx context.Context, random *rand.Rand) error {
	chosen := s.chooseObserver(random)
	watermark, err := observer.GetWatermark(ctx, s.Client, chosen)
	if err == nil {
		s.recordWatermark("GetWatermark", chosen.Name, watermark.Processed, watermark.Visible)
	}
	return err
}

func (s *Storage) writeAndWait(ctx context.Context, random *rand.Rand) error {
	through, err := s.runTransaction(ctx, 0, func(transaction *recordedTransaction) error { return changeSources(ctx, random, transaction) })
	if err != nil {
		return err
	}
	return s.waitAndView(ctx, s.chooseObserver(random), through)
}

// waitAndView records the two claims of observer.Wait: its watermark, and that
// the next View shows every change up to through.
func (s *Storage) waitAndView(ctx context.Context, target observer.Observer, through client.Timestamp) error {
	watermark, err := observer.Wait(ctx, s.Client, target, through)
	if err != nil {
		return err
	}
	s.recordWatermark("Wait", target.Name, max(watermark.Processed, through), watermark.Visible)
	snapshot, err := s.recordView(ctx, 0, history.Read{Range: &history.Range{Table: counterTable.name, Column: target.Name}, IsCounter: true})
	if err == nil {
		s.recordWatermark("View after Wait", target.Name, through, snapshot)
	}
	return err
}

// WaitForObservers returns once both observers claim to have processed every
// change that committed before the call, and records those claims.
func (s *Storage) WaitForObservers(ctx context.Context) error {
	through, err := s.allocateTimestamp(ctx)
	for _, target := range s.ListObservers() {
		if err == nil {
			err = s.waitAndView(ctx, target, through)
		}
	}
	return err
}
