// Package observer runs code after cells change, to keep derived data current.
//
// A commit to an observed column leaves a notification in the same row. Workers
// claim notified rows in batches, and run the observer on each batch in one
// transaction. For a strong observer that transaction also writes an ack cell in
// each row, so that of two runs for the same change at most one commits. Several
// changes to a cell may share one run.
package observer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/client"
)

const defaultMaxBatchRows = 512

// ErrIncomplete is the result with which the Observe of a weak observer commits a part of
// its work. Its rows stay notified and hold the watermark back, so it is called again.
var ErrIncomplete = errors.New("observer has processed only a part of its rows")

// IncompleteError is an ErrIncomplete that lets the watermark advance. An observer whose rows
// can stay incomplete under a steady load must return it, or Wait does not return.
type IncompleteError struct {
	// ProcessedThrough has each row that is incomplete, with a timestamp up to which the run and its
	// predecessors have processed all changes of that row, or zero. The run's other rows are complete.
	ProcessedThrough map[string]client.Timestamp
}

func (e *IncompleteError) Error() string { return ErrIncomplete.Error() }

// Is reports whether target is ErrIncomplete.
func (e *IncompleteError) Is(target error) bool { return target == ErrIncomplete }

// ErrAmbiguousBackfill reports that Backfill cannot be turned on for a strong observer whose
// registration has no timestamp. Its acks cannot be distinguished from those of a removed
// observer of the same name, so the backfill could skip rows that it has never processed.
// Unregister the observer, delete its output unless that is idempotent, and register it again;
// or set AssumesNameNotReused.
var ErrAmbiguousBackfill = errors.New("cannot turn Backfill on for a registration of an earlier release, which may have the acks of a removed observer")

// Observer is a named function that follows one column of one table.
type Observer struct {
	// Name is unique in the cluster, and has at most 32 bytes.
	Name          string
	Table, Column string
	// Weak observers write no ack. They run at least once after each change, and
	// possibly more often or concurrently.
	Weak bool
	// Backfill makes the observer run also for each cell that exists when it is first
	// registered. The shards notify those rows at the pace of the workers, and keep
	// their position through any failure. Until all are processed the watermark is zero.
	// A repeated Register does not restart it. Failing rows do not stop it. After Unregister,
	// a new backfill does not cover the cells that were deleted in between.
	Backfill bool
	// BackfillColumn is the column whose cells select the rows of the backfill. The default
	// is Column, which has no cells if it is only notified. A transaction that sets such a
	// cell may notify another row, so this backfill starts once every shard is registered.
	BackfillColumn string
	// AssumesNameNotReused states that no removed observer has had Name. It lets Register turn
	// Backfill on where that otherwise fails with ErrAmbiguousBackfill.
	AssumesNameNotReused bool
	// ThrottlesWrites makes writes to the column fail with client.ErrOverloaded while a
	// shard's backlog is at its limit. That bounds the observer's lag, but stops the writers
	// when it has no worker. By default the excess waits on the stores' disks. The limit does
	// not apply to the writes of this observer or of one that has it in Upstream, nor to a
	// write of only rows on which it has failed.
	ThrottlesWrites bool
	// Upstream has the observers whose transactions write or notify the observed column.
	// Wait follows a change through them.
	Upstream []Observer
	// ReadColumns has the columns that Observe gets in each of its rows. Those cells arrive
	// with the rows, which saves a round trip. Observe may read any others too.
	ReadColumns []string
	// MaxBatchRows limits the rows of one call of Observe. The default is 512.
	MaxBatchRows int
	// GetRoundInterval is for an observer of a few rows that change all the time, such as the buckets of
	// a queue. It returns the time between two runs for one row, or zero during a backlog. Each
	// store's rows then stay with one worker while that has enough slots, so Observe can cache.
	GetRoundInterval func() time.Duration
	// GetRowWeight, if set, returns the expected work of a row as a fraction of that of a batch. A batch
	// ends before its weights exceed 1, so a heavy row runs alone and in parallel with the others.
	GetRowWeight func(row string) float64
	// Observe is given rows in ascending order. Its writes commit together, unless
	// it returns an error. It may be called again for the same change, so it must
	// have no effects outside the transaction. A batch that fails, or is too large
	// to commit, is halved until the row at fault is found and quarantined.
	Observe func(ctx context.Context, transaction client.ReadWriter, rows []string) error
}

func (o Observer) getSubscription() client.Subscription {
	return client.Subscription{Observer: o.Name, Table: o.Table, Column: o.Column, ThrottlesWrites: o.ThrottlesWrites, IsBackfilling: o.Backfill}
}

// getAckKey returns the cell that holds the start timestamp of the last run that
// committed for a row.
func (o Observer) getAckKey(row string) client.Key {
	return client.Key{Table: o.Table, Row: row, Column: "\xff" + o.Name}
}

func (o Observer) listClaimedColumns() []string {
	if o.Weak {
		return o.ReadColumns
	}
	return append([]string{o.getAckKey("").Column}, o.ReadColumns...)
}

// Register makes every later commit to the observers' columns notify them,
// whichever client commits. It needs every shard, and is safe to repeat. Cells committed
// before the call are observed only with Backfill, or if they change again. A commit
// during the call may be observed either way.
//
// An observer without a worker falls behind, and catches up once one runs.
func Register(ctx context.Context, c *client.Client, observers ...Observer) error {
	for _, observer := range observers {
		if err := observer.subscribe(ctx, c); err != nil {
			return fmt.Errorf("register observer %q: %w", observer.Name, err)
		}
	}
	return nil
}

func (o Observer) subscribe(ctx context.Context, c *client.Client) (err error) {
	subscription := o.getSubscription()
	if o.Backfill {
		if err := o.checkBackfillUnambiguous(ctx, c); err != nil {
			return err
		}
		subscription.BackfillColumn = o.BackfillColumn
		// This is above every ack that an earlier observer of this name has left.
		if subscription.BackfillTimestamp, err = c.AllocateTimestamp(ctx); err != nil {
			return err
		}
	}
	return c.Subscribe(ctx, subscription)
}

// checkBackfillUnambiguous reads all shards before any stores the backfill, since merges and
// later registrations would spread it from there.
func (o Observer) checkBackfillUnambiguous(ctx context.Context, c *client.Client) error {
	if o.Weak || o.AssumesNameNotReused {
		return nil
	}
	subscriptions, err := c.ListSubscriptions(ctx)
	for _, existing := range subscriptions {
		if existing.Observer == o.Name && !existing.IsRemoving && !existing.HasRegistrationTimestamp() {
			return fmt.Errorf("%w: remove the observer with Unregister or 'cutwater remove-observer', delete its output unless that is idempotent, "+
				"and register it again; or set AssumesNameNotReused if no observer of this name was ever removed", ErrAmbiguousBackfill)
		}
	}
	return err
}

// Unregister removes observers and their pending notifications, and keeps what they have
// written. It is safe to repeat. Stop their workers first, since Run registers them.
func Unregister(ctx context.Context, c *client.Client, observers ...Observer) error {
	for _, observer := range observers {
		if err := c.Unsubscribe(ctx, observer.Name); err != nil {
			return fmt.Errorf("unregister observer %q: %w", observer.Name, err)
		}
	}
	return nil
}
