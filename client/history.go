package client

import (
	"context"
	"errors"
)

// GetHistoryStart returns the timestamp of the cluster's last restore or recovery,
// or zero. A commit below it may be missing, and a
// snapshot below it fails with ErrSnapshotTooOld.
//
// It sends no request: the result is as recent as the client's last timestamp or read.
// A program that caches cells must read them again when the result changes.
func (c *Client) GetHistoryStart() Timestamp { return Timestamp(c.router.GetHistoryStart()) }

// RunWithClient calls run with a new client, closes the client, and returns the result
// of run. If the client meets ErrClusterReplaced, the context of run ends with that cause,
// and run is called again with a client of the new cluster. So run should create all
// that the program keeps of a cluster, and register its observers.
func RunWithClient(ctx context.Context, config Config, run func(context.Context, *Client) error) error {
	for {
		c, err := Open(config)
		if err != nil {
			return err
		}
		clientContext := c.router.GetContext()
		runContext, cancel := context.WithCancelCause(ctx)
		context.AfterFunc(clientContext, func() { cancel(context.Cause(clientContext)) })
		err = run(runContext, c)
		_ = c.Close() // It never fails.
		if ctx.Err() != nil || !errors.Is(context.Cause(clientContext), ErrClusterReplaced) {
			return err
		}
	}
}
