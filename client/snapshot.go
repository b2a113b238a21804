package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

var errZeroTimestamp = fmt.Errorf("%w: timestamp 0 precedes the cluster", ErrSnapshotTooOld)

// Reader reads one consistent snapshot.
type Reader interface {
	// Get returns a cell.
	Get(ctx context.Context, key Key) (Cell, error)
	// BatchGet returns a cell for each key, in the same order.
	BatchGet(ctx context.Context, keys []Key) ([]Cell, error)
	// BatchGetPrefixes is BatchGet with each value cut to maxValueBytes, which must be
	// positive. The rest of a value does not cross the network.
	BatchGetPrefixes(ctx context.Context, keys []Key, maxValueBytes int) ([]Cell, error)
	// Scan yields the existing cells of a range, by row and then by column. It
	// ends after yielding an error.
	Scan(ctx context.Context, rows Range) iter.Seq2[Cell, error]
	// Sum returns a counter.
	Sum(ctx context.Context, key Key) (Counter, error)
	// BatchSum returns a counter for each key, in the same order.
	BatchSum(ctx context.Context, keys []Key) ([]Counter, error)
	// ScanCounters is Scan for the counters that are not all zero.
	ScanCounters(ctx context.Context, rows Range) iter.Seq2[Counter, error]
	// SumAndScan returns the counter in sumColumn of the row rows.Start, and the cells
	// that Scan yields. The counter costs no request of its own.
	SumAndScan(ctx context.Context, sumColumn string, rows Range) (Counter, []Cell, error)
}

// Snapshot is a Reader at one timestamp. It is safe for concurrent use, and
// stays readable for the cluster's retention period.
type Snapshot struct {
	reader
	token Token
}

func (c *Client) newSnapshot(token Token) *Snapshot {
	return &Snapshot{reader{router: c.router, clock: newFixedClock(uint64(token.timestamp))}, token}
}

// NewSnapshot returns a snapshot with everything that committed before the call.
// Its reads wait for transactions that are in the middle of committing.
func (c *Client) NewSnapshot(ctx context.Context) (*Snapshot, error) {
	timestamp, err := c.AllocateTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	return c.NewSnapshotAt(ctx, timestamp)
}

// NewSnapshotAt returns the snapshot at a timestamp. It cannot tell which cluster or timeline
// that is from, so use OpenSnapshot for a stored position.
func (c *Client) NewSnapshotAt(ctx context.Context, timestamp Timestamp) (*Snapshot, error) {
	if timestamp == 0 {
		return nil, errZeroTimestamp
	}
	timeline, err := c.checkAllocated(ctx, timestamp)
	if err != nil {
		return nil, err
	}
	return c.newSnapshot(timeline.NewToken(timestamp)), nil
}

// OpenSnapshot returns the snapshot of a token. The call, and each read of the snapshot, fails
// with ErrTimelineMismatch if CheckToken would.
func (c *Client) OpenSnapshot(ctx context.Context, token Token) (*Snapshot, error) {
	if token.IsZero() {
		return nil, errZeroTimestamp
	}
	// CheckpointCommits does not wait for the transactions of other clients.
	token.kind = snapshotToken
	if err := c.CheckToken(ctx, token); err != nil {
		return nil, err
	}
	snapshot := c.newSnapshot(token)
	snapshot.checkedToken = token
	return snapshot, nil
}

// checkAllocated refuses a timestamp below which transactions could still start
// to commit, since reads at it would not be repeatable. The check holds in the returned timeline.
func (c *Client) checkAllocated(ctx context.Context, timestamp Timestamp) (Timeline, error) {
	if timeline := c.GetTimeline(); uint64(timestamp) <= timeline.state.LastTimestamp.Load() {
		return timeline, nil
	}
	_, err := c.AllocateTimestamp(ctx)
	timeline := c.GetTimeline()
	if now := Timestamp(timeline.state.LastTimestamp.Load()); err == nil && timestamp > now {
		err = fmt.Errorf("%w: %s is above the current timestamp %s", ErrFutureTimestamp, timestamp, now)
	}
	return timeline, err
}

// Token returns the argument of OpenSnapshot for this snapshot.
func (s *Snapshot) Token() Token { return s.token }

// Timestamp returns the timestamp of the snapshot.
func (s *Snapshot) Timestamp() Timestamp { return Timestamp(s.clock.timestamp.Load()) }

// Pin keeps the snapshot readable until release is called. Should the pin lapse
// because the coordinator is out of reach, or yield to a disk that is filling, reads
// fail with ErrSnapshotTooOld.
func (s *Snapshot) Pin(ctx context.Context) (release func(), err error) {
	lease := SnapshotLease{s.router, rand.Uint64(), s.Timestamp()}
	if err := lease.Renew(ctx, 0); err != nil {
		return nil, err
	}
	renewalContext, release := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		rpc.Repeat(renewalContext, timing.PinTTL/5, func() { _ = lease.Renew(renewalContext, 0) })
		releaseContext, cancel := context.WithTimeout(context.Background(), timing.PinTTL)
		defer cancel()
		_ = lease.Release(releaseContext)
	}()
	return release, nil
}

// errRestart ends a run of a View's function, which starts over at an earlier timestamp.
var errRestart = errors.New("view restarts at an earlier snapshot")

// View runs read on a recent snapshot whose reads wait for no transaction, and
// returns its timestamp. That is the stable timestamp of the first shard that
// read touches; if a lock in another shard is in the way, read runs again at that
// shard's lower stable timestamp. It may also run again at a lower one while the
// coordinators are slow or unavailable. The snapshot is never below minimum, even if
// that means waiting. If read touches no shard, the result is a new timestamp.
func (c *Client) View(ctx context.Context, minimum Timestamp, read func(Reader) error) (Timestamp, error) {
	if _, err := c.checkAllocated(ctx, minimum); err != nil {
		return 0, err
	}
	return c.runView(ctx, minimum, read)
}

// ViewFrom is View with tokens. read runs again if the timeline changes during a run.
func (c *Client) ViewFrom(ctx context.Context, minimum Token, read func(Reader) error) (Token, error) {
	for {
		timeline, err := c.ConfirmTimeline(ctx)
		if err == nil {
			err = c.CheckToken(ctx, minimum)
		}
		if err != nil {
			return Token{}, err
		}
		timestamp, readErr := c.runView(ctx, minimum.timestamp, read)
		if current, err := c.ConfirmTimeline(ctx); err != nil || current == timeline {
			return timeline.NewToken(timestamp), cmp.Or(readErr, err)
		}
	}
}

func (c *Client) runView(ctx context.Context, minimum Timestamp, read func(Reader) error) (Timestamp, error) {
	for timestamp, floor := uint64(0), uint64(0); ; {
		clock, timeline := newFixedClock(timestamp), c.router.GetTimeline()
		clock.floor.Raise(floor)
		// Only a deposed leader is below the client's StableTimestamp, and it then refuses the read.
		clock.minimum = max(uint64(minimum), timeline.StableTimestamp.Load(), 1)
		clock.preferred = timeline.PreferredTimestamp.Load()
		err := read(&reader{router: c.router, clock: clock})
		if timestamp, floor = clock.restartTimestamp.Load(), clock.floor.Load(); timestamp != 0 {
			continue
		}
		if clock.timestamp.Load() == 0 && err == nil {
			// No shard has chosen a snapshot, and the caller may continue at the result.
			return c.AllocateTimestamp(ctx)
		}
		return max(Timestamp(cmp.Or(clock.timestamp.Load(), clock.preferred)), minimum), err
	}
}

// AdvanceViews makes the later Views of this client show every commit so far, unless the
// lock of an earlier transaction is in the way. Even then, they are not below any stable
// timestamp that all shards had reached before the call.
func (c *Client) AdvanceViews(ctx context.Context) error {
	if _, err := c.AllocateTimestamp(ctx); err != nil {
		return err
	}
	timeline := c.router.GetTimeline()
	timeline.PreferredTimestamp.Raise(timeline.LastTimestamp.Load())
	return nil
}

// readClock holds the timestamp of a reader's requests.
type readClock struct {
	// timestamp is zero until the first response of a View has chosen it.
	timestamp atomic.Uint64
	// minimum and preferred are zero except in a View.
	minimum, preferred uint64
	restartTimestamp   atomic.Uint64
	// floor is the greatest ViewFloor of the responses.
	floor routing.Maximum[uint64]
	mutex sync.Mutex
}

func newFixedClock(timestamp uint64) *readClock {
	clock := &readClock{}
	clock.timestamp.Store(timestamp)
	return clock
}

func (c *readClock) newRequest(isCounter bool) *pb.ReadRequest {
	return &pb.ReadRequest{
		Timestamp: c.timestamp.Load(), MinTimestamp: c.minimum, PreferredTimestamp: c.preferred, ViewFloor: c.floor.Load(),
		IsCounter: isCounter,
	}
}

// acceptResponse reports whether the response was read at the clock's timestamp.
// If not, a parallel request chose the timestamp first, and this one is repeated.
func (c *readClock) acceptResponse(response *pb.ReadResponse) (bool, error) {
	c.floor.Raise(response.ViewFloor)
	if response.IsRestart {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if current := c.restartTimestamp.Load(); current == 0 || response.Timestamp < current {
			c.restartTimestamp.Store(response.Timestamp)
		}
		return false, errRestart
	}
	c.timestamp.CompareAndSwap(0, response.Timestamp)
	return c.timestamp.Load() == response.Timestamp, nil
}
