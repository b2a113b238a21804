package rpc

import (
	"bytes"
	"math/bits"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/mem"
)

// message is implemented by every type of package pb.
type message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVTUnsafe(data []byte) error
}

// codec uses the generated encoders. The byte and string fields of a decoded
// message share one buffer, so clone a small field before keeping it for long.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(value any) (mem.BufferSlice, error) {
	source := value.(message)
	size := source.SizeVT()
	recordSentMessage(size)
	buffer := sharedBufferPool.Get(size)
	if _, err := source.MarshalToSizedBufferVT(*buffer); err != nil {
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(buffer, &sharedBufferPool)}, nil
}

func (codec) Unmarshal(data mem.BufferSlice, value any) error {
	// Unlike BufferSlice.Materialize, bytes.Join does not clear the memory that it fills.
	frames := make([][]byte, 0, 8)
	for _, frame := range data {
		frames = append(frames, frame.ReadOnlyData())
	}
	return value.(message).UnmarshalVTUnsafe(bytes.Join(frames, nil))
}

// bufferPool has a pool for each capacity that is a power of two. Unlike gRPC's own, it
// does not clear a buffer: the codec and the transport both overwrite its whole length.
type bufferPool [bits.UintSize]struct {
	// A sync.Pool keeps a private buffer for each core, and drops it after two collections, so it rarely
	// has a large one. So the last buffers of up to maxRetainedBytes are retained apart from it.
	retained [2]atomic.Pointer[[]byte]
	sync.Pool
}

const maxRetainedBytes = 2 * MaxBatchBytes

var sharedBufferPool bufferPool

func getCapacityExponent(length int) int { return bits.Len(uint(max(length, 1) - 1)) }

func (p *bufferPool) Get(length int) *[]byte {
	exponent := getCapacityExponent(length)
	buffer := p.takeBuffer(exponent)
	if buffer == nil {
		return new(make([]byte, length, 1<<exponent))
	}
	*buffer = (*buffer)[:length]
	return buffer
}

func (p *bufferPool) takeBuffer(exponent int) *[]byte {
	for index := range p[exponent].retained {
		if buffer := p[exponent].retained[index].Swap(nil); buffer != nil {
			return buffer
		}
	}
	buffer, _ := p[exponent].Get().(*[]byte)
	return buffer
}

func (p *bufferPool) Put(buffer *[]byte) {
	exponent := getCapacityExponent(cap(*buffer))
	if cap(*buffer) != 1<<exponent {
		return
	}
	for index := range p[exponent].retained {
		if 1<<exponent <= maxRetainedBytes && p[exponent].retained[index].CompareAndSwap(nil, buffer) {
			return
		}
	}
	p[exponent].Put(buffer)
}
