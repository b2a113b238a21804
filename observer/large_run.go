package observer

import (
	"context"
	"errors"
	"time"

	"github.com/cutwater/cutwater/client"
)

// The size of a run is unknown until it has read its cells. So each run starts without a
// reservation, and needs one of the worker's largeRunSlots to pass maxSmallRunBytes. If none is
// free, it is discarded and repeated once it has one. During that wait it holds no data, no lock and
// no batch slot, so the worker continues to claim rows, and reaches the small ones behind it.

const (
	// maxSmallRunBytes bounds the values that a run gets and the keys and values that it writes. With
	// the copies of its commit, that fits the share of Options.MemoryBytes that each transaction has.
	maxSmallRunBytes = 24 << 20
	// memoryBytesPerLargeRun is the share of Options.MemoryBytes for one larger run, which can hold
	// nearly half of it, and the small runs beside it.
	memoryBytesPerLargeRun = 1 << 30
	// Above maxWaitingRunCount a worker reports itself as saturated, which activates another one.
	maxWaitingRunCount = 16
	// slotWaitTimeout is how long rows wait in one worker before they return to their stores, where
	// any worker can claim them. It also bounds the rows that wait.
	slotWaitTimeout = runTimeout
)

var errNoLargeRunSlot = errors.New("the run exceeds the memory that is free in its worker, and will be repeated")

// newLargeRunSlots returns nil if each of concurrency transactions may be large.
func (o Options) newLargeRunSlots(concurrency int) chan struct{} {
	slotCount := max(int(o.MemoryBytes/memoryBytesPerLargeRun), 1)
	if o.MemoryBytes <= 0 || o.Concurrency != 0 || slotCount >= concurrency {
		return nil
	}
	return make(chan struct{}, slotCount)
}

// runAdmission is the share of one run in largeRunSlots.
type runAdmission struct {
	*worker
	hasSlot bool
}

func (a *runAdmission) tryAcquireSlot() bool {
	if !a.hasSlot {
		select {
		case a.largeRunSlots <- struct{}{}:
			a.hasSlot = true
		default:
		}
	}
	return a.hasSlot
}

// waitForSlot reports whether it has acquired a slot of largeRunSlots within slotWaitTimeout. It
// releases the caller's batch slot during the wait, and always returns with one.
func (a *runAdmission) waitForSlot(ctx context.Context) bool {
	a.slots.releaseSlot()
	a.waitingRunCount.Add(1)
	select {
	case a.largeRunSlots <- struct{}{}:
		a.hasSlot = true
	case <-time.After(slotWaitTimeout):
	case <-ctx.Done():
	}
	a.waitingRunCount.Add(-1)
	a.slots.acquireSlot(context.WithoutCancel(ctx))
	return a.hasSlot
}

func (a *runAdmission) releaseSlot() {
	if a.hasSlot {
		<-a.largeRunSlots
	}
}

// callAdmitted is callObserver, or returns errNoLargeRunSlot. transaction must then be discarded.
func (r *batchRunner) callAdmitted(ctx context.Context, admission *runAdmission, transaction client.ReadWriter, rows []string) error {
	if r.largeRunSlots == nil || admission.hasSlot {
		return r.callObserver(ctx, transaction, rows)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	metered := &meteredTransaction{ReadWriter: transaction, admission: admission, cancel: cancel}
	if err := r.callObserver(ctx, metered, rows); !metered.isRefused {
		return err
	}
	return errNoLargeRunSlot
}

// meteredTransaction counts the bytes of a run. Once the run is refused, it cancels the context
// of Observe and drops all writes. The pages of a scan do not count, since they are not retained.
type meteredTransaction struct {
	client.ReadWriter
	admission *runAdmission
	cancel    context.CancelFunc
	byteCount int
	isRefused bool
}

// admitBytes reports whether the run may hold byteCount more bytes.
func (t *meteredTransaction) admitBytes(byteCount int) bool {
	if t.byteCount += byteCount; t.byteCount > maxSmallRunBytes && !t.isRefused && !t.admission.tryAcquireSlot() {
		t.isRefused = true
		t.cancel()
	}
	return !t.isRefused
}

func (t *meteredTransaction) admitWrite(key client.Key, valueBytes int) bool {
	return t.admitBytes(len(key.Table) + len(key.Row) + len(key.Column) + valueBytes)
}

func (t *meteredTransaction) admitCells(cells []client.Cell, err error) ([]client.Cell, error) {
	for _, cell := range cells {
		if !t.admitBytes(len(cell.Value)) {
			return nil, errNoLargeRunSlot
		}
	}
	return cells, err
}

func (t *meteredTransaction) Get(ctx context.Context, key client.Key) (client.Cell, error) {
	cell, err := t.ReadWriter.Get(ctx, key)
	if !t.admitBytes(len(cell.Value)) {
		return client.Cell{}, errNoLargeRunSlot
	}
	return cell, err
}

func (t *meteredTransaction) BatchGet(ctx context.Context, keys []client.Key) ([]client.Cell, error) {
	return t.admitCells(t.ReadWriter.BatchGet(ctx, keys))
}

func (t *meteredTransaction) Set(key client.Key, value []byte) {
	if t.admitWrite(key, len(value)) {
		t.ReadWriter.Set(key, value)
	}
}

func (t *meteredTransaction) Copy(source client.Cell, column string) {
	valueBytes := len(source.Value)
	if source.Timestamp != 0 {
		// The value was counted when it was read, and is usually copied by reference.
		valueBytes = 0
	}
	if t.admitWrite(source.Key, valueBytes) {
		t.ReadWriter.Copy(source, column)
	}
}

func (t *meteredTransaction) Delete(key client.Key) {
	if t.admitWrite(key, 0) {
		t.ReadWriter.Delete(key)
	}
}

func (t *meteredTransaction) Add(key client.Key, deltas ...int64) {
	if t.admitWrite(key, len(deltas)) {
		t.ReadWriter.Add(key, deltas...)
	}
}

func (t *meteredTransaction) Notify(key client.Key) {
	if t.admitWrite(key, 0) {
		t.ReadWriter.Notify(key)
	}
}
