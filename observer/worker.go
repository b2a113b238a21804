package observer

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/rpc"
)

const storeListInterval = time.Second

// Options configures a worker.
type Options struct {
	// Concurrency limits the transactions in progress. The default is the number
	// of cores, and at least 4.
	Concurrency int
	Logger      *slog.Logger
}

type worker struct {
	client *client.Client
	logger *slog.Logger
	// slots has an element for each batch in progress.
	slots chan struct{}
	tasks sync.WaitGroup
}

// Run registers the observers and processes their notifications until ctx ends,
// when it returns nil. Any number of workers may run, and stop at any moment.
func Run(ctx context.Context, c *client.Client, options Options, observers ...Observer) error {
	w := &worker{
		client: c,
		logger: cmp.Or(options.Logger, slog.Default()),
		slots:  make(chan struct{}, cmp.Or(options.Concurrency, max(runtime.GOMAXPROCS(0), 4))),
	}
	if index := slices.IndexFunc(observers, func(o Observer) bool { return o.Observe == nil }); index >= 0 {
		return fmt.Errorf("observer %q has no Observe function", observers[index].Name)
	}
	defer w.tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pollers := map[client.StoreID]context.CancelFunc{}
	for unregistered := observers; ; {
		// An unavailable shard is registered later, and does not stop work on the others.
		var err error
		if unregistered, err = registerAvailable(ctx, c, unregistered); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		if storeIDs, err := c.ListStores(ctx); err == nil {
			w.updatePollers(ctx, pollers, storeIDs, observers)
		}
		if rpc.Sleep(ctx, storeListInterval) != nil {
			return nil
		}
	}
}

// registerAvailable returns the observers whose registration must be repeated.
func registerAvailable(ctx context.Context, c *client.Client, observers []Observer) (unregistered []Observer, _ error) {
	for _, observer := range observers {
		if err := Register(ctx, c, observer); client.IsTransient(err) {
			unregistered = append(unregistered, observer)
		} else if err != nil {
			return nil, err
		}
	}
	return unregistered, nil
}

func (w *worker) updatePollers(ctx context.Context, pollers map[client.StoreID]context.CancelFunc, storeIDs []client.StoreID, observers []Observer) {
	for storeID, cancel := range pollers {
		if !slices.Contains(storeIDs, storeID) {
			cancel()
			delete(pollers, storeID)
		}
	}
	for _, storeID := range storeIDs {
		if pollers[storeID] == nil {
			var pollContext context.Context
			pollContext, pollers[storeID] = context.WithCancel(ctx)
			for _, observer := range observers {
				w.tasks.Go(func() { w.pollStore(pollContext, storeID, observer) })
			}
		}
	}
}

// pollStore claims batches from one store whenever the worker has a free slot.
func (w *worker) pollStore(ctx context.Context, storeID client.StoreID, observer Observer) {
	for ctx.Err() == nil {
		// A long poll holds no slot, or idle stores would use them all up.
		w.slots <- struct{}{}
		<-w.slots
		claim, err := w.client.ClaimRows(ctx, storeID, observer.getSubscription(), cmp.Or(observer.MaxBatchRows, defaultMaxBatchRows))
		if err != nil {
			_ = rpc.Sleep(ctx, 100*time.Millisecond)
		}
		if claim == nil {
			continue
		}
		w.slots <- struct{}{}
		w.tasks.Go(func() {
			defer func() { <-w.slots }()
			defer claim.Finish()
			batchRunner{worker: w, observer: observer, claim: claim}.process(ctx, claim.Rows)
		})
	}
}
