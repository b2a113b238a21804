package clustertest

import (
	"context"
	"sync"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/observer"
)

// StartWorker registers observers, and runs them with a client of their own until stop
// is called or the test ends.
func (c *Cluster) StartWorker(observers ...observer.Observer) (stop func()) {
	c.t.Helper()
	workerClient := c.NewClient()
	if err := observer.Register(c.t.Context(), workerClient, observers...); err != nil {
		c.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		result <- observer.Run(ctx, workerClient, observer.Options{Logger: c.newLogger("worker")}, observers...)
	}()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			c.t.Errorf("worker failed: %v", err)
		}
	})
	c.t.Cleanup(stop)
	return stop
}

// WaitForObserver returns a snapshot that reflects all that the observer, and those
// upstream of it, make of the commits before the call.
func (c *Cluster) WaitForObserver(target observer.Observer) *client.Snapshot {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	var snapshot *client.Snapshot
	through, err := c.client.AllocateTimestamp(ctx)
	if err == nil {
		_, err = observer.Wait(ctx, c.client, target, through)
	}
	if err == nil {
		snapshot, err = c.client.NewSnapshot(ctx)
	}
	if err != nil {
		c.t.Fatalf("wait for observer %q: %v", target.Name, err)
	}
	return snapshot
}
