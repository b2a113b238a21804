package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/observer"
)

// snapshotRetryDelay lets a lagging stable timestamp pass the safe point or the start of a history.
const snapshotRetryDelay = 50 * time.Millisecond

// monotonicTimestamp is a timestamp that never decreases.
type monotonicTimestamp struct{ value atomic.Uint64 }

func (m *monotonicTimestamp) load() client.Timestamp { return client.Timestamp(m.value.Load()) }

func (m *monotonicTimestamp) raise(timestamp client.Timestamp) {
	for current := m.value.Load(); current < uint64(timestamp); current = m.value.Load() {
		m.value.CompareAndSwap(current, uint64(timestamp))
	}
}

func (s *service) describeSnapshot(timestamp client.Timestamp) api.Snapshot {
	return api.Snapshot{Timestamp: timestamp, IndexID: s.index.GetCreationTimestamp(), AgeMilliseconds: max(0, time.Since(timestamp.Time()).Milliseconds())}
}

func (s *service) handleWait(ctx context.Context, incoming *request) (any, error) {
	through, err := incoming.getTimestamp("through")
	if err != nil {
		return nil, err
	}
	// Even if through is given, this shows whether the cached watermark is of the present history.
	now, err := s.cluster.AllocateTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.waitUntilIndexed(ctx, cmp.Or(through, now)); err != nil {
		return nil, err
	}
	// Loading processed first ensures that visible reflects its changes.
	processed := s.processed.load()
	return api.WaitResponse{Processed: processed, Snapshot: s.describeSnapshot(s.visible.load())}, nil
}

// waitUntilIndexed returns once every snapshot at or above s.floor reflects all
// changes committed at or below through. It may send no request, so its result
// holds only in the history that the client knew of at the call.
func (s *service) waitUntilIndexed(ctx context.Context, through client.Timestamp) error {
	const name = "the timestamp to wait for"
	if err := s.checkLowerBound(ctx, name, through); err != nil {
		return err
	}
	// A watermark from before a restore says nothing about the restored notifications.
	if processed := s.processed.load(); through == 0 || (through <= processed && processed >= s.index.GetCreationTimestamp()) {
		return nil
	}
	if err := s.refuseFutureTimestamp(ctx, through); err != nil {
		return err
	}
	watermark, err := observer.Wait(ctx, s.cluster, s.index.Observer(), through)
	if err != nil {
		return fmt.Errorf("wait until the changes through timestamp %s are indexed: %w", through, err)
	}
	s.floor.raise(watermark.Visible)
	s.visible.raise(watermark.Visible)
	s.processed.raise(watermark.Processed)
	// The wait may have outlasted a rollback.
	return s.checkLowerBound(ctx, name, through)
}

// waitForLowerBounds checks the lower bounds of options, and waits for options.IndexedThrough.
func (s *service) waitForLowerBounds(ctx context.Context, options api.ReadOptions) error {
	if err := s.checkLowerBound(ctx, "parameter min_snapshot", options.Minimum); err != nil {
		return err
	}
	return s.waitUntilIndexed(ctx, options.IndexedThrough)
}

// raiseFloor makes default queries reflect every commit at or below timestamp. It first waits
// for the locks that could commit there, so that those queries do not.
func (s *service) raiseFloor(ctx context.Context, timestamp client.Timestamp) error {
	if timestamp <= s.floor.load() {
		return nil
	}
	if err := s.index.WaitForLocks(ctx, timestamp); err != nil {
		return fmt.Errorf("the change is committed, but default queries may not show it until status lists no unavailable shard: %w", err)
	}
	s.floor.raise(timestamp)
	return nil
}

// refuseFutureTimestamp returns client.ErrFutureTimestamp for a timestamp that the
// oracle has not allocated yet.
func (s *service) refuseFutureTimestamp(ctx context.Context, timestamp client.Timestamp) (err error) {
	if timestamp > s.floor.load() {
		_, err = s.cluster.NewSnapshotAt(ctx, timestamp)
	}
	return err
}

// openSnapshot returns the exact snapshot that options names, or else a fresh one,
// which satisfies every other option.
func (s *service) openSnapshot(ctx context.Context, options api.ReadOptions) (*client.Snapshot, error) {
	return s.selectSnapshot(ctx, options, s.cluster.NewSnapshot)
}

// selectSnapshot is openSnapshot with openFresh as the source of a fresh snapshot.
func (s *service) selectSnapshot(ctx context.Context, options api.ReadOptions, openFresh func(context.Context) (*client.Snapshot, error)) (*client.Snapshot, error) {
	creation := s.index.GetCreationTimestamp()
	if options.Exact != 0 {
		if err := s.checkIndexID(ctx, options.IndexID); err != nil {
			return nil, err
		}
		if err := s.checkSnapshotOrigin(ctx, "the snapshot", options.Exact, "repeat the request without snapshot and cursor"); err != nil {
			return nil, err
		}
		return s.cluster.NewSnapshotAt(ctx, options.Exact)
	}
	if err := s.refuseFutureTimestamp(ctx, options.Minimum); err != nil {
		return nil, err
	}
	if err := s.waitForLowerBounds(ctx, options); err != nil {
		return nil, err
	}
	snapshot, err := openFresh(ctx)
	if err == nil && s.index.GetCreationTimestamp() != creation {
		return s.selectSnapshot(ctx, options, openFresh)
	}
	return snapshot, err
}

// readViews runs read at the snapshot that options selects. read may run more
// than once; the returned snapshot is that of its last run.
func (s *service) readViews(ctx context.Context, options api.ReadOptions, read func(client.Reader) error) (api.Snapshot, error) {
	for {
		creation := s.index.GetCreationTimestamp()
		if err := s.index.Refresh(ctx); err != nil {
			return api.Snapshot{}, err
		}
		tagMask := s.cluster.GetCheckpointTagMask()
		snapshot, err := s.readViewsOnce(ctx, options, read)
		// The request has named no snapshot, so a later one serves it too.
		if options.Exact == 0 && errors.Is(err, client.ErrSnapshotTooOld) {
			if err := rpc.Sleep(ctx, snapshotRetryDelay); err != nil {
				return snapshot, fmt.Errorf("each snapshot was collected before the query had ended: %w", err)
			}
			continue
		}
		// In a new history, read may have relied on a stale suffix list or watermark. In a new term of
		// the oracle, its retries may have continued on directories that were rolled back.
		if err != nil || (s.index.GetCreationTimestamp() == creation && s.cluster.GetCheckpointTagMask() == tagMask) {
			return snapshot, err
		}
	}
}

func (s *service) readViewsOnce(ctx context.Context, options api.ReadOptions, read func(client.Reader) error) (api.Snapshot, error) {
	if options.Exact != 0 || options.Fresh {
		snapshot, err := s.openSnapshot(ctx, options)
		if err != nil {
			return api.Snapshot{}, err
		}
		if err = read(snapshot); err == nil {
			// Only a new timestamp shows readViews that the oracle's term has changed.
			_, err = s.cluster.AllocateTimestamp(ctx)
		}
		return s.describeSnapshot(snapshot.Timestamp()), err
	}
	if err := s.waitForLowerBounds(ctx, options); err != nil {
		return api.Snapshot{}, err
	}
	timestamp, err := s.cluster.View(ctx, max(options.Minimum, s.floor.load()), read)
	return s.describeSnapshot(timestamp), err
}

func pinTimestamp(ctx context.Context, cluster *client.Client, timestamp client.Timestamp) (release func(), err error) {
	snapshot, err := cluster.NewSnapshotAt(ctx, timestamp)
	if err != nil {
		return nil, err
	}
	return snapshot.Pin(ctx)
}

// openPinnedSnapshot is openSnapshot with a pin, which release ends. A fresh snapshot is tagged.
func (s *service) openPinnedSnapshot(ctx context.Context, options api.ReadOptions) (snapshot *client.Snapshot, release func(), err error) {
	if snapshot, err = s.selectSnapshot(ctx, options, s.openTaggedSnapshot); err != nil {
		return nil, nil, err
	}
	if release, err = snapshot.Pin(ctx); err != nil {
		return nil, nil, fmt.Errorf("pin snapshot %s: %w", snapshot.Timestamp(), err)
	}
	return snapshot, release, nil
}

// releaseAfter calls release after delay, or when the gateway stops.
func (s *service) releaseAfter(delay time.Duration, release func()) {
	go func() {
		_ = rpc.Sleep(s.running, delay)
		release()
	}()
}
