package rowcodec

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/minio/minlz"
)

const (
	// A smaller batch has too few repetitions to pay for the encoder's setup.
	minCompressedBatchBytes = 1 << 10
	// From minEntropyCodedBytes on, a SIMD block repays the setup of its Huffman tables.
	minEntropyCodedBytes = 8 << 10
	// Only a single row makes a larger batch.
	maxCompressedBatchBytes = 2 << 20
	// A store decodes all requests of a message before it admits them, so maxCompressionRatio
	// bounds the memory that one message can claim.
	maxCompressionRatio = 16
)

// CompressedBatch is a Batch as one MinLZ block. Prefix coding leaves the repeated ends of row
// keys, columns and values, which are more than half of a batch of postings.
type CompressedBatch []byte

func (c CompressedBatch) getMaxDecodedBytes() int {
	return min(maxCompressionRatio*len(c), maxCompressedBatchBytes)
}

var compressionBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// Compress returns nil unless that saves a quarter of the bytes, within the limits of DecodeRows.
// The result does not alias b.
func (b Batch) Compress() CompressedBatch {
	if len(b) < minCompressedBatchBytes || len(b) > maxCompressedBatchBytes {
		return nil
	}
	buffer := compressionBufferPool.Get().(*[]byte)
	defer compressionBufferPool.Put(buffer)
	*buffer = slices.Grow(*buffer, minlz.MaxEncodedLen(len(b)))
	level := minlz.LevelFastest
	if len(b) >= minEntropyCodedBytes {
		level = minlz.LevelSuperFastSIMD
	}
	compressed := CompressedBatch(minlz.TryEncode((*buffer)[:cap(*buffer)], b, level))
	if len(compressed) > len(b)/4*3 || len(b) > compressed.getMaxDecodedBytes() {
		return nil
	}
	return bytes.Clone(compressed)
}

// RowsMessage is a message that has its batch in one of two fields.
type RowsMessage interface {
	GetRows() []byte
	GetCompressedRows() []byte
}

// DecodeRows returns the batch of message, without validating it.
func DecodeRows(message RowsMessage) (Batch, error) {
	compressed := CompressedBatch(message.GetCompressedRows())
	if len(compressed) == 0 {
		return message.GetRows(), nil
	}
	if len(message.GetRows()) > 0 {
		return nil, fmt.Errorf("rows has %d bytes, but must be empty if compressed_rows is set", len(message.GetRows()))
	}
	if isMinLZ, byteCount, err := minlz.IsMinLZ(compressed); err != nil || !isMinLZ || byteCount > compressed.getMaxDecodedBytes() {
		return nil, fmt.Errorf("compressed_rows is not a MinLZ block of at most %d decoded bytes", compressed.getMaxDecodedBytes())
	}
	batch, err := minlz.Decode(nil, compressed)
	if err != nil {
		return nil, fmt.Errorf("decode compressed_rows: %w", err)
	}
	return batch, nil
}
