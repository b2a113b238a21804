package observer_test

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/observer"
)

func TestStoppingWorkerFinishesItsClaimedRows(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	ctx, stopWorker := context.WithCancel(f.ctx)
	defer stopWorker()
	copier := newCopier("copies", "source")
	copyRows := copier.Observe
	copier.Observe = func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
		stopWorker()
		return copyRows(ctx, transaction, rows)
	}
	require.NoError(t, observer.Register(f.ctx, f.client, copier))
	committed := f.setRows(1, "value")
	require.NoError(t, observer.Run(ctx, f.client, observer.Options{ShutdownTimeout: testTimeout, Logger: slog.New(slog.DiscardHandler)}, copier))
	f.waitForObserver(copier, committed)
	require.Equal(t, int64(len("value")), f.getTotal(copier))
}
