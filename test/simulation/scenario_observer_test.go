package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/observer"
)

const (
	eventTable = "scenario_events"
	runTable   = "scenario_runs"
	// eventPrefixCount is the number of row prefixes in eventTable, each of which can start a shard.
	eventPrefixCount = 6
)

// eventModel has the rows of eventTable, and the runs that an observer of it must have committed.
type eventModel struct {
	*scenario
	rows      []string
	runCounts map[client.Key]int64
}

func newEventModel(c *scenario) *eventModel {
	for prefix := range eventPrefixCount {
		c.splitRows = append(c.splitRows, fmt.Sprint(eventTable, ":", prefix), fmt.Sprint(runTable, ":", prefix))
	}
	return &eventModel{scenario: c, runCounts: map[client.Key]int64{}}
}

// newEventObserver returns a strong observer that counts its runs for each row in runColumn of runTable.
func newEventObserver(runColumn string) observer.Observer {
	return observer.Observer{Name: "events", Table: eventTable, Column: scenarioColumn, Observe: func(_ context.Context, transaction client.ReadWriter, rows []string) error {
		for _, row := range rows {
			transaction.Add(client.Key{Table: runTable, Row: row, Column: runColumn}, 1)
		}
		return nil
	}}
}

// writeEvents commits a new row for each prefix.
func (m *eventModel) writeEvents() (rows []string) {
	for prefix := range eventPrefixCount {
		rows = append(rows, fmt.Sprint(prefix, "/", len(m.rows)))
	}
	m.rows = append(m.rows, rows...)
	m.commitOnce(func(_ context.Context, transaction client.ReadWriter) error {
		for _, row := range rows {
			transaction.Set(client.Key{Table: eventTable, Row: row, Column: scenarioColumn}, nil)
		}
		return nil
	})
	return rows
}

func (m *eventModel) registerObserver(events observer.Observer) {
	m.requireProgress("register the observer", func(ctx context.Context) error { return observer.Register(ctx, m.operator.Client, events) })
}

// runObserver runs a worker until it has processed every change. That must be one run for each of expectedRows.
func (m *eventModel) runObserver(runColumn string, expectedRows []string) {
	events := newEventObserver(runColumn)
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() {
		if err := observer.Run(ctx, m.operator.Client, observer.Options{Logger: m.logger}, events); err != nil {
			m.abort(err)
		}
	})
	m.readSnapshot("wait for the observer", func(ctx context.Context, snapshot *client.Snapshot) error {
		_, err := observer.Wait(ctx, m.operator.Client, events, snapshot.Timestamp())
		return err
	})
	cancel()
	worker.Wait()
	for _, row := range expectedRows {
		m.runCounts[client.Key{Table: runTable, Row: row, Column: runColumn}] = 1
	}
	m.readSnapshot("read the runs", func(ctx context.Context, snapshot *client.Snapshot) error {
		actual := map[client.Key]int64{}
		for counter, err := range snapshot.ScanCounters(ctx, client.Range{Table: runTable}) {
			if err != nil {
				return err
			}
			actual[counter.Key] = counter.GetValue(0)
		}
		m.requireEqual("runs of the observer", m.runCounts, actual)
		return nil
	})
}

// prepareObserverRemoval removes an observer that has pending notifications, and registers it again.
func prepareObserverRemoval(c *scenario) (runRound func()) {
	m := newEventModel(c)
	m.registerObserver(newEventObserver(""))
	return func() {
		events := newEventObserver("")
		m.writeEvents()
		runConcurrently(func() { c.requireCommand("remove-observer", events.Name) }, func() { m.writeEvents() })
		m.writeEvents()
		m.requireRemoved(events.Name)
		// A lock of an earlier commit would notify the next registration when it is resolved.
		c.readSnapshot("resolve the locks", func(ctx context.Context, snapshot *client.Snapshot) error {
			rowCount, err := countEvents(ctx, snapshot)
			if err == nil {
				c.requireEqual("rows of the events", len(m.rows), rowCount)
			}
			return err
		})

		events.Backfill = c.random.IntN(2) == 0
		m.registerObserver(events)
		expectedRows := m.writeEvents()
		if events.Backfill {
			expectedRows = m.rows
		}
		m.runObserver(fmt.Sprint("round ", c.roundIndex), expectedRows)
	}
}

func (m *eventModel) requireRemoved(name string) {
	m.requireProgress("list the observers and notifications", func(ctx context.Context) error {
		subscriptions, err := m.operator.Client.ListSubscriptions(ctx)
		if err != nil {
			return err
		}
		m.requireEqual("whether a removed observer is listed", false, slices.ContainsFunc(subscriptions, func(s client.Subscription) bool { return s.Observer == name }))
		var notifications []client.Notification
		for notification, err := range m.operator.Client.ScanNotifications(ctx, client.Range{Table: eventTable}) {
			if err != nil {
				return err
			}
			notifications = append(notifications, notification)
		}
		m.requireEqual("notifications of a removed observer", "[]", notifications)
		return nil
	})
}

func countEvents(ctx context.Context, snapshot *client.Snapshot) (rowCount int, _ error) {
	for _, err := range snapshot.Scan(ctx, client.Range{Table: eventTable, Column: scenarioColumn}) {
		if err != nil {
			return 0, err
		}
		rowCount++
	}
	return rowCount, nil
}
