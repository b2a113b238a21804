package protocol_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
)

// newThrottlingWriter returns an observer of observedColumn that sets writtenColumn to "done"
// in each row whose observed cell has another value.
func newThrottlingWriter(observedColumn, writtenColumn string) observer.Observer {
	observeRows := func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
		for _, row := range rows {
			cell, err := transaction.Get(ctx, client.Key{Table: "t", Row: row, Column: observedColumn})
			if err != nil {
				return err
			}
			if string(cell.Value) != "done" {
				transaction.Set(client.Key{Table: "t", Row: row, Column: writtenColumn}, []byte("done"))
			}
		}
		return nil
	}
	return observer.Observer{Name: observedColumn, Table: "t", Column: observedColumn, ThrottlesWrites: true, Observe: observeRows}
}

// drainFullBacklogs returns the result of a Wait for the last of observers. Their backlogs start
// at ten times the limit, at which blocked rows alone fill them.
func drainFullBacklogs(t *testing.T, observers ...observer.Observer) error {
	const maxBacklog, rowCount = 2, 20
	f := startFixture(t, clustertest.Options{MaxBacklog: maxBacklog})
	require.NoError(t, observer.Register(f.ctx, f.client, observers...))
	fillBacklogs := func(transaction client.ReadWriter) error {
		// The primary row has a request of its own, and notifies no observer.
		transaction.Set(client.Key{Table: "primary", Row: "row", Column: "c"}, nil)
		for index := range rowCount {
			for _, target := range observers {
				transaction.Set(client.Key{Table: "t", Row: fmt.Sprint(target.Name, index), Column: target.Column}, []byte("pending"))
			}
		}
		return nil
	}
	timestamp, err := f.client.Update(f.ctx, fillBacklogs)
	require.NoError(t, err)
	f.waitUntil("the backlog is full", func() bool {
		progress, err := observer.GetProgress(f.ctx, f.client, observers[0])
		return err == nil && progress.Backlog == rowCount
	})
	_, err = f.client.Update(f.ctx, fillBacklogs)
	require.ErrorIs(t, err, client.ErrOverloaded)

	f.cluster.StartWorker(observers...)
	ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
	defer cancel()
	_, err = observer.Wait(ctx, f.client, observers[len(observers)-1], timestamp)
	return err
}

func TestFullBacklogAdmitsTheWritesThatDrainIt(t *testing.T) {
	upstream, downstream := newThrottlingWriter("a", "b"), newThrottlingWriter("b", "a")
	downstream.Upstream = []observer.Observer{upstream}
	for name, observers := range map[string][]observer.Observer{"own column": {newThrottlingWriter("a", "a")}, "upstream column": {upstream, downstream}} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) { require.NoError(t, drainFullBacklogs(t, observers...)) })
		})
	}
}

func TestFullBacklogsOfUndeclaredCycleDrain(t *testing.T) {
	for _, columns := range [][]string{{"a", "b"}, {"a", "b", "c", "d"}} {
		t.Run(fmt.Sprint(columns), func(t *testing.T) {
			var observers []observer.Observer
			for index, column := range columns {
				observers = append(observers, newThrottlingWriter(column, columns[(index+1)%len(columns)]))
			}
			clustertest.RunInVirtualTime(t, func(t *testing.T) { require.NoError(t, drainFullBacklogs(t, observers...)) })
		})
	}
}

// The last observer of the chain fails on every row, so its backlog stays full.
func TestFullBacklogStillThrottlesChainOfObservers(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		failing := newThrottlingWriter("c", "d")
		failing.Observe = func(context.Context, client.ReadWriter, []string) error { return client.ErrUnavailable }
		require.ErrorIs(t, drainFullBacklogs(t, failing, newThrottlingWriter("b", "c"), newThrottlingWriter("a", "b")), context.DeadlineExceeded)
	})
}
