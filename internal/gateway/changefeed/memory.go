package changefeed

import (
	"context"
	"errors"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/linkindex"
)

// feedBatchBytes is what the scans and encoders of one batch buffer.
const feedBatchBytes = 16 << 20

// maxSmallBatchBytes is what a feed may hold without a reservation, as a query may.
const maxSmallBatchBytes = 256 << 10

var errBatchIsLarge = errors.New("batch exceeds the buffer of a feed without a reservation")

// Memory lends memory for large reads to change feeds, one batch at a time. So an idle
// feed holds none, and all feeds together leave half of it to other requests.
type Memory struct {
	reservePage linkindex.PageReserver
	// streamSlots are held for as long as a consumer takes to receive a batch. bufferSlots
	// are held only while the cluster is read, so that no consumer delays a small batch.
	streamSlots, bufferSlots *semaphore.Weighted
}

// ReadMemory is the memory for large reads, as far as the token of a feed may use it.
type ReadMemory interface {
	TryAcquire(byteCount int64) bool
	Release(byteCount int64)
}

// BatchWriter writes the events of a batch.
type BatchWriter func(output io.Writer, reservePage linkindex.PageReserver) error

// NewMemory returns a Memory that borrows from a ReadMemory of readMemoryBytes.
func NewMemory(readMemoryBytes int64, reservePage linkindex.PageReserver) *Memory {
	slotCount := readMemoryBytes / 2 / feedBatchBytes
	return &Memory{reservePage, semaphore.NewWeighted(max(slotCount-slotCount/4, 1)), semaphore.NewWeighted(max(slotCount/4, 1))}
}

// SendBatch writes one batch to output. It may call writeBatch twice, and discard the first result.
func (m *Memory) SendBatch(ctx context.Context, readMemory ReadMemory, output io.Writer, writeBatch BatchWriter) error {
	if !m.tryReserve(readMemory) {
		if err := m.sendSmallBatch(ctx, output, writeBatch); !errors.Is(err, errBatchIsLarge) {
			return err
		}
		// A waiter on readMemory would make it refuse every other request.
		for !m.tryReserve(readMemory) {
			if err := rpc.Sleep(ctx, api.MinChangeInterval); err != nil {
				return err
			}
		}
	}
	defer m.streamSlots.Release(1)
	defer readMemory.Release(feedBatchBytes)
	return writeBatch(output, m.reservePage)
}

func (m *Memory) tryReserve(readMemory ReadMemory) bool {
	if !m.streamSlots.TryAcquire(1) {
		return false
	}
	if !readMemory.TryAcquire(feedBatchBytes) {
		m.streamSlots.Release(1)
		return false
	}
	return true
}

// sendSmallBatch fails with errBatchIsLarge, having sent nothing, if the batch needs a reservation.
func (m *Memory) sendSmallBatch(ctx context.Context, output io.Writer, writeBatch BatchWriter) error {
	if err := m.bufferSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	var buffer smallBatchBuffer
	err := writeBatch(&buffer, func(context.Context, int64) (func(), error) { return nil, errBatchIsLarge })
	m.bufferSlots.Release(1)
	if err == nil && len(buffer) > 0 {
		_, err = output.Write(buffer)
	}
	return err
}

type smallBatchBuffer []byte

func (b *smallBatchBuffer) Write(content []byte) (int, error) {
	if len(*b)+len(content) > maxSmallBatchBytes {
		return 0, errBatchIsLarge
	}
	*b = append(*b, content...)
	return len(content), nil
}
