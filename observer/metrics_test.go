package observer_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/observer"
)

func TestMetricsCountRunsByOutcome(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	var callCount atomic.Int64
	contendedKey := newKey("target", "contended")
	o := observer.Observer{Name: "flaky", Table: "source", Column: "c", Observe: func(ctx context.Context, transaction client.ReadWriter, _ []string) error {
		transaction.Set(contendedKey, []byte("observer"))
		switch callCount.Add(1) {
		case 1:
			return errors.New("the first run fails")
		case 2:
			_, err := f.client.Update(ctx, func(other client.ReadWriter) error {
				other.Set(contendedKey, []byte("other"))
				return nil
			})
			return err
		default:
			return nil
		}
	}}
	require.NoError(t, observer.Register(f.ctx, f.client, o))
	registry := prometheus.NewPedanticRegistry()
	options := observer.Options{Logger: slog.New(slog.DiscardHandler), Metrics: registry}
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- observer.Run(ctx, f.client, options, o) }()

	f.waitForObserver(o, f.setRows(1, "value"))
	require.NoError(t, testutil.GatherAndCompare(registry, strings.NewReader(`
# HELP cutwater_observer_runs_total Transactions on a batch of rows, by outcome.
# TYPE cutwater_observer_runs_total counter
cutwater_observer_runs_total{observer="flaky",outcome="conflict"} 1
cutwater_observer_runs_total{observer="flaky",outcome="failure"} 1
cutwater_observer_runs_total{observer="flaky",outcome="success"} 1
cutwater_observer_runs_total{observer="flaky",outcome="unavailable"} 0
`), "cutwater_observer_runs_total"))
	require.ErrorContains(t, observer.Run(ctx, f.client, options, o), `register the metrics of observer "flaky"`)

	cancel()
	require.NoError(t, <-result)
	seriesCount, err := testutil.GatherAndCount(registry)
	require.NoError(t, err)
	require.Zero(t, seriesCount, "series after Run has returned")
}
