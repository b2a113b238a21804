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
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/base/sealed"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/network/security"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// closeTimeout is how long Close waits for finished transactions to unlock.
	closeTimeout = time.Second
	// These bound the delay of Update after a conflict that names no cell.
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 2 * time.Second
)

// Config configures a Client.
type Config struct {
	// Coordinators has the address of each coordinator.
	Coordinators []string
	// TLSDirectory is the directory "node" that "cutwater cert" creates. It is
	// required if the nodes have --tls-dir, and must be empty otherwise.
	TLSDirectory string
	// DialOptions apply to every connection. With grpc.WithContextDialer, a cut connection is
	// not rerouted through another node.
	DialOptions []grpc.DialOption
}

// Client is a connection to a cluster. It is safe for concurrent use, and a
// process needs only one: concurrent calls share messages.
type Client struct {
	sealedInternals
	router *routing.Router
	// cleanups has one unit acquired for each finished transaction that is unlocking its
	// rows. It is not a mutex, because a wait for one stops the clock of testing/synctest.
	cleanups *semaphore.Weighted
	// cleanupBytes is the size of the write buffers of those transactions.
	cleanupBytes atomic.Int64
	polls        sharedPolls
	slowCallPin  *slowCallPin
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
	router.EnableRollbackRecovery()
	c := &Client{router: router, cleanups: semaphore.NewWeighted(math.MaxInt64), slowCallPin: newSlowCallPin(router)}
	c.polls.getTimeoutExtension = router.GetElectionTimeoutExtension
	c.sealedInternals = sealed.NewValue(internals{c})
	return c, nil
}

// Close ends all calls. Committed transactions stay committed.
func (c *Client) Close() error {
	timer := time.AfterFunc(closeTimeout, c.router.Close)
	defer timer.Stop()
	_ = c.cleanups.Acquire(context.Background(), math.MaxInt64)
	defer c.cleanups.Release(math.MaxInt64)
	c.router.Close()
	return nil
}

// GetTimeoutExtension returns what the timeout of a write should be extended by, since the
// coordinators' leader answers late, or a shard elects a leader on slow disks. It is otherwise
// zero, and sends no request.
func (c *Client) GetTimeoutExtension() time.Duration {
	// A write needs two timestamps in sequence.
	return 2*c.router.GetTimestampTimeoutExtension() + c.router.GetElectionTimeoutExtension()
}

// AllocateTimestamp returns a timestamp above that of every transaction that
// committed before the call.
func (c *Client) AllocateTimestamp(ctx context.Context) (Timestamp, error) {
	timestamp, err := c.router.AllocateTimestamp(ctx)
	return Timestamp(timestamp), err
}

// Update runs update in a transaction, commits it, and returns the commit
// timestamp. After a conflict it runs update again on a new snapshot, so update
// must have no other effects; the losers on one cell run again one at a time, the
// oldest first. It never repeats a transaction that may have committed: that is
// an *UndeterminedError.
func (c *Client) Update(ctx context.Context, update func(ReadWriter) error) (Timestamp, error) {
	return c.UpdateWithOptions(ctx, WriteOptions{}, update)
}

// UpdateWithOptions is Update with options for each commit.
func (c *Client) UpdateWithOptions(ctx context.Context, options WriteOptions, update func(ReadWriter) error) (Timestamp, error) {
	backoff := rpc.Backoff{Initial: minRetryDelay, Max: maxRetryDelay}
	// contendedKey is the cell on which the previous attempt lost.
	var contendedKey Key
	reservation := cellReservation{client: c}
	defer reservation.releaseCells(ctx)
	for firstStart := Timestamp(0); ; {
		startTime := time.Now()
		transaction, err := c.Begin(ctx)
		if err != nil {
			return 0, err
		}
		transaction.firstStartTimestamp = firstStart
		if err := update(transaction); err != nil {
			return 0, err
		}
		reservation.stopRenewal()
		reservation.removeUnusedKeys(transaction.writes)
		reservation.recordReadLocks(transaction.writes)
		writesContendedKey := firstStart != 0 && transaction.writes.hasCellWrite(contendedKey)
		timestamp, err := transaction.CommitWithOptions(ctx, options)
		conflict, isConflict := errors.AsType[*ConflictError](err)
		if !isConflict {
			return timestamp, err
		}
		firstStart, ctx = cmp.Or(firstStart, transaction.StartTimestamp()), routing.WithoutUploadObserver(ctx)
		if len(conflict.Keys) > 0 {
			reservesCell := writesContendedKey && slices.Contains(conflict.Keys, contendedKey)
			if !reservesCell {
				contendedKey = conflict.Keys[0]
			}
			request := &pb.AwaitRetryRequest{FirstStartTimestamp: uint64(firstStart), AttemptMicroseconds: uint64(time.Since(startTime).Microseconds())}
			isReserved := reservation.addLoss(ctx, conflict.Keys, firstStart, time.Since(startTime))
			if request.ReservesCell = reservesCell && !isReserved; c.awaitRetry(ctx, contendedKey, request) == nil {
				continue
			}
		}
		if cause := backoff.Wait(ctx); cause != nil {
			return 0, errors.Join(cause, err)
		}
	}
}

// awaitRetry sends request to the queue of the transactions that lost a conflict on key.
func (c *Client) awaitRetry(ctx context.Context, key Key, request *pb.AwaitRetryRequest) error {
	request.Column = []byte(key.Column)
	_, err := c.router.CallRow(ctx, rowcodec.EncodeRowKey(key.Table, key.Row), &pb.Request{Body: &pb.Request_AwaitRetry{AwaitRetry: request}})
	return err
}
