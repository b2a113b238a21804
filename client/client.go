// Package client reads and writes a Cutwater cluster: a sorted map from (table,
// row, column) to versioned cells and counters, with transactions across rows.
//
// Transactions have snapshot isolation. Each reads the database as of its start
// timestamp, and of two overlapping transactions that set or delete the same
// cell at most one commits. Adding to a counter never conflicts. LockForRead
// extends the conflict to a cell that a transaction only reads.
//
//	_, err := c.Update(ctx, func(transaction client.ReadWriter) error {
//		cell, err := transaction.Get(ctx, key)
//		if err != nil {
//			return err
//		}
//		transaction.Set(key, append(cell.Value, '!'))
//		transaction.Add(editCount, 1)
//		return nil
//	})
//
// Calls retry through failovers, splits and moves until their context ends or
// a shard is found to be unavailable.
package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/internal/security"
)

const (
	// closeTimeout is how long Close waits for finished transactions to unlock.
	closeTimeout = time.Second
	// These set the delay of Update after each conflict.
	minRetryDelay    = 2 * time.Millisecond
	maxRetryDelay    = 2 * time.Second
	retryDelayFactor = 4
)

// Config configures a Client.
type Config struct {
	// Coordinators has the address of each coordinator.
	Coordinators []string
	// TLSDirectory is the directory "node" that "cutwater cert" creates. It is
	// required if the nodes have --tls-dir, and must be empty otherwise.
	TLSDirectory string
	// DialOptions apply to every connection.
	DialOptions []grpc.DialOption
}

// Client is a connection to a cluster. It is safe for concurrent use, and a
// process needs only one: concurrent calls share messages.
type Client struct {
	router *routing.Router
	// cleanups is held for reading while a finished transaction unlocks its rows.
	cleanups sync.RWMutex
	polls    sharedPolls
}

// Open returns a client, which connects on first use.
func Open(config Config) (*Client, error) {
	options, err := security.LoadDialOptions(config.TLSDirectory)
	if err != nil {
		return nil, fmt.Errorf("TLSDirectory: %w", err)
	}
	router, err := routing.New(config.Coordinators, append(options, config.DialOptions...))
	if err != nil {
		return nil, err
	}
	return &Client{router: router}, nil
}

// Close ends all calls. Committed transactions stay committed.
func (c *Client) Close() error {
	timer := time.AfterFunc(closeTimeout, c.router.Close)
	defer timer.Stop()
	c.cleanups.Lock()
	defer c.cleanups.Unlock()
	c.router.Close()
	return nil
}

// AllocateTimestamp returns a timestamp above that of every transaction that
// committed before the call.
func (c *Client) AllocateTimestamp(ctx context.Context) (Timestamp, error) {
	timestamp, err := c.router.AllocateTimestamp(ctx)
	return Timestamp(timestamp), err
}

// Update runs update in a transaction, commits it, and returns the commit
// timestamp. After a conflict it runs update again on a new snapshot, so update
// must have no other effects. It never repeats a transaction that may have
// committed: that is an *UndeterminedError.
func (c *Client) Update(ctx context.Context, update func(ReadWriter) error) (Timestamp, error) {
	for delay := time.Duration(0); ; {
		startTime := time.Now()
		transaction, err := c.Begin(ctx)
		if err != nil {
			return 0, err
		}
		if err := update(transaction); err != nil {
			return 0, err
		}
		timestamp, err := transaction.Commit(ctx)
		if !errors.Is(err, ErrConflict) {
			return timestamp, err
		}
		// Attempts slow down as contenders load the cluster, so a repeated loser waits
		// in proportion to its last one.
		if delay > 0 {
			delay = max(delay, time.Since(startTime))
		}
		delay = min(max(retryDelayFactor*delay, minRetryDelay), maxRetryDelay)
		if cause := rpc.Sleep(ctx, delay/2+rand.N(delay/2)); cause != nil {
			return 0, errors.Join(cause, err)
		}
	}
}
