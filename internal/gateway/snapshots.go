package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/rpc"
)

// snapshotRetryDelay lets a lagging stable timestamp pass the safe point or the start of a history.
const snapshotRetryDelay = 50 * time.Millisecond

func (s *service) describeSnapshot(token client.Token) api.Snapshot {
	return api.Snapshot{Token: token, IndexID: s.index.GetCreationTimestamp(), AgeMilliseconds: max(0, time.Since(token.Timestamp().Time()).Milliseconds())}
}

// openSnapshot returns the exact snapshot that options names, or else a fresh one,
// which satisfies every other option.
func (s *service) openSnapshot(ctx context.Context, marks *watermarks, options api.ReadOptions) (*client.Snapshot, error) {
	if !options.Exact.IsZero() {
		if indexID := s.index.GetCreationTimestamp(); options.Exact.Timestamp() < indexID {
			return nil, newError(api.CodeSnapshotTooOld, "the snapshot is %s, which precedes the creation of this index at %s; %s", options.Exact, indexID, snapshotAdvice)
		}
		return s.cluster.OpenSnapshot(ctx, options.Exact)
	}
	if err := s.waitUntilIndexed(ctx, marks, options.IndexedThrough); err != nil {
		return nil, err
	}
	now, err := s.cluster.AllocateTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	return s.cluster.OpenSnapshot(ctx, marks.timeline.NewToken(now))
}

// readViews runs read at the snapshot that options selects. read may run more
// than once; the returned snapshot is that of its last run.
func (s *service) readViews(ctx context.Context, options api.ReadOptions, read func(client.Reader) error) (snapshot api.Snapshot, err error) {
	for {
		err := s.runInOneTimeline(ctx, func(marks *watermarks) error {
			token, err := s.readViewsOnce(ctx, marks, options, read)
			snapshot = s.describeSnapshot(token)
			return err
		})
		if !options.Exact.IsZero() || !errors.Is(err, client.ErrSnapshotTooOld) || errors.Is(err, client.ErrTimelineMismatch) {
			return snapshot, err
		}
		// The request has named no snapshot, so a later one serves it too.
		if err := rpc.Sleep(ctx, snapshotRetryDelay); err != nil {
			return snapshot, fmt.Errorf("each snapshot was collected before the query had ended: %w", err)
		}
	}
}

func (s *service) readViewsOnce(ctx context.Context, marks *watermarks, options api.ReadOptions, read func(client.Reader) error) (client.Token, error) {
	if err := s.index.Refresh(ctx); err != nil {
		return client.Token{}, err
	}
	if !options.Exact.IsZero() || options.Fresh {
		snapshot, err := s.openSnapshot(ctx, marks, options)
		if err != nil {
			return client.Token{}, err
		}
		return snapshot.Token(), read(snapshot)
	}
	if err := s.waitUntilIndexed(ctx, marks, options.IndexedThrough); err != nil {
		return client.Token{}, err
	}
	minimum := options.Minimum
	if floor := marks.floor.Load(); floor > minimum.Timestamp() {
		minimum = marks.timeline.NewToken(floor)
	}
	return s.cluster.ViewFrom(ctx, minimum, read)
}

func pinTimestamp(ctx context.Context, cluster *client.Client, timestamp client.Timestamp) (release func(), err error) {
	snapshot, err := cluster.NewSnapshotAt(ctx, timestamp)
	if err != nil {
		return nil, err
	}
	return snapshot.Pin(ctx)
}

// openPinnedSnapshot is openSnapshot with a checkpoint, and with a pin, which release ends. With ranges,
// the checkpoint needs only the shards of those rows.
func (s *service) openPinnedSnapshot(ctx context.Context, options api.ReadOptions, ranges ...client.Range) (snapshot *client.Snapshot, release func(), err error) {
	release = func() {}
	err = s.runInOneTimeline(ctx, func(marks *watermarks) (err error) {
		if snapshot, err = s.openSnapshot(ctx, marks, options); err == nil && len(ranges) > 0 {
			snapshot, err = s.cluster.OpenSnapshot(ctx, snapshot.Token().LimitToRanges(ranges...))
		}
		if err != nil {
			return err
		}
		// The pin comes first, since the checkpoint can take longer than a short GC retention.
		releasePin, err := snapshot.Pin(ctx)
		if err != nil {
			return fmt.Errorf("pin snapshot %s: %w", snapshot.Timestamp(), err)
		}
		release()
		release = releasePin
		return s.cluster.CommitCheckpoint(ctx, snapshot)
	})
	if err != nil {
		release()
		return nil, nil, err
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
